# WRONG-65: `Client.sum` turned `None`, lists and arrays into strings

- **Found by:** An independent test of tasks, run by a model.
- **How it showed:** Sites received `'None'`, which is true in a condition, and an array's text, which had lost digits.
- **Cause:** Every value went through `str` on its way to the command line's parser.
- **Fix:** Any type but a Boolean, an integer, a float and a string is refused by its key.
- **Cost:** A caller that relied on the text passes a string.
- **Test:** `tests/administration/test_task_config.py`.
