# HANG-109: No node started on conda-forge's Python

- **Found by:** An independent test of the dependencies, run by a model.
- **How it showed:** Every node exited with `module 'os' has no attribute 'memfd_create'`.
- **Cause:** That build uses an old glibc. Sites called libc for this reason, but two later calls on nodes did not.
- **Fix:** `memory_files.py` has the one wrapper, and the linter refuses `os.memfd_create`.
- **Cost:** None.
- **Test:** `tests/integration/test_conda_python.py` publishes a version on three replicas under that interpreter, which `.ci/run` installs.
