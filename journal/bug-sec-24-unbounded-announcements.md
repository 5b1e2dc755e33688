# SEC-24: A lying coordinator could harm a site

- **Found by:** A review of the threat model and the site's code, run by a model.
- **Symptom:** A site connected to any announced address, downloaded a model of any announced size, and refused
  all honest runs for good after one very large attempt or version number.
- **Cause:** The authority signed none of these values, and the site did not bound them.
- **Fix:** An announced node needs a certificate for its host and port. A version has the size of its base, and a version 0
  above 1 GiB waits for the policy that names it. Attempts end at 10^12, and a new policy resets a site's run number. A later
  invitation ends the wait for a version that does not exist. Above 256 MiB the audit log grows only while it is smaller than
  the free space; rotating it automatically would let the coordinator erase its traces.
- **Left:** A node certificate from before 0.3.0 names no port. Refusing it would take an upgraded federation's aggregators out of use.
  A new site also prefetches up to 1 GiB of a version 0 that no policy has proven yet. Waiting for the policy, which arrives with the
  first run, would move every first download into that run's deadline; this was not measured. Both have an expected failure:
  `test_certificate_of_an_earlier_release_permits_only_one_port` and `test_small_initial_model_is_downloaded_only_after_the_policy`.
- **Test:** `tests/site/test_announced_values.py`. Its tests of the host, the port and the attempt number were expected failures.
- **Cost:** `Endpoints` carries about 550 bytes for each node. After an excessive attempt number the authority must sign a policy.
  ECDSA signatures vary in size, so the deterministic simulator now draws them at one size.
