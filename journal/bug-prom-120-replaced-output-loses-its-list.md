# PROM-120: `model get` removed its output's access control list

- **Found by:** an independent test of the clients, run by a model.
- **Symptom:** If the writer was no member of the file's group, a named consumer lost access, and mode 0644 became 0604.
- **Cause:** The fix of SEC-70 dropped all group permissions in that case, because they would apply to another group.
- **Fix:** The list is kept, and names the previous group. The new owning group gets only what both that group and other users had.
- **Test:** `test_group_that_cannot_be_kept_is_named_in_the_list`.
