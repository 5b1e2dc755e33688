# HANG-59: an override by root locked out the service's user

**Found by.** A review of the code, by a model.

**How it showed.** `recover` and `restore` accepted root in another user's directory. No service was run on the result.

**Cause.** The new store belongs to the command's user, and is private to it.

**Fix.** Both refuse root if another user last ran the node or, before any run, owns its directory.

**Test.** `test_root_cannot_replace_the_data_of_another_user`.

**Cost.** The command must be repeated as that user.
