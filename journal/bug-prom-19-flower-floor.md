# PROM-19: The oldest stated Flower could not be installed

- **Found by:** an independent test of the adapters, run by a model.
- **Symptom:** `ResolutionImpossible` for Flower 1.21 to 1.26.
- **Cause:** They need cryptography below 45, and secagg needs 45.0.7.
- **Fix:** The bound and the manual say 1.27.
- **Test:** `tests/test_dependency_bounds.py`.
- **Cost:** None.
