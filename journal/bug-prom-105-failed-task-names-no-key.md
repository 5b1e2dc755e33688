# PROM-105: A failed task did not name the key that caused it

- **Found by:** An independent test of tasks, run by a model.
- **How it showed:** A site that lacked a category logged nothing. A name with a no-break space failed every site, with no hint of which name.
- **Cause:** The step that excluded the site also ended the task, before the dismissal was sent. `str.isprintable` refuses every space but U+0020.
- **Fix:** Such a task sends its dismissals, and ends a second later. All spaces are valid, and the error gives the code point of any other invalid character.
- **Not chosen:** Naming the key in the task's record, which every site can read.
- **Cost:** That second.
- **Test:** `test_site_learns_the_missing_name_although_the_task_fails` and `test_name_may_hold_any_space_and_an_invalid_character_is_named`.
