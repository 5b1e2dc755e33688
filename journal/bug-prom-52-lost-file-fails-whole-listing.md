# PROM-52: one lost file failed `model list --json` and `model verify` as a whole

- **Found by:** A lead that a model reproduced on three real replicas.
- **Symptom:** With the roster of versions 3 and 4 deleted on every replica, `model list --json` printed none of the seven versions, and
  `model verify` checked no later certificate and no model. A lost certificate did the same, and a lost model or delta ended `model verify`.
- **Cause:** Both commands stopped at the first `MissingFileError`. Only `backup` continued.
- **Fix:** Both use `backup`'s bisection, and ask once for a lost roster. They finish, name the affected versions and exit with 1.
  The listing has `"survivors": null` for those.
- **Test:** `test_list_and_verify_continue_after_a_lost_file`. The original case lists 7 versions, and verifies 4 certificates and 7 models.
- **Cost:** A lost roster, model or delta takes `--timeout`. Each step of the bisection did too, for 47 to 80 s in all. Now only its first failure
  does, if every replica answers: `test_bisection_repeats_no_request_that_every_replica_has_refused`.
