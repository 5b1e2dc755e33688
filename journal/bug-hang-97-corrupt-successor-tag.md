# HANG-97: a corrupt successor tag stops a single replica (open)

- **Found by:** An independent test of LOSS-75's fix, run by a model. That fix caused it, and stays because it prevents a fork.
- **Symptom:** After one flipped bit, a successor with an intact store stopped serving, and its message named `restore` first.
- **Cause:** The successor's marker is never deleted, so every check requires the exact tag.
- **Not tried:** A second copy of the tag.
- **Test:** `test_restored_successor_serves_despite_a_flipped_bit_in_its_tag`, an expected failure.
