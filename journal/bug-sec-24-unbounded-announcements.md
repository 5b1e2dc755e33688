# SEC-24: A lying coordinator could harm a site

- **Found by:** A review of the threat model and the site's code, run by a model.
- **Symptom:** A site connected to any announced address, downloaded a model of any announced size, and refused
  all honest runs for good after one very large attempt or version number.
- **Cause:** The authority signed none of these values, and the site did not bound them.
- **Fix:** An announced node needs a certificate for its host and port. A version has the size of its base, and version 0
  waits for the policy that names it, which `GET /v1/policy` serves before any run. Attempts end at 10^12, and a new policy resets a site's run number. A later
  invitation ends the wait for a version that does not exist. Above 256 MiB the audit log grows only while it is smaller than
  the free space; rotating it automatically would let the coordinator erase its traces.
- **Left:** A node certificate from before 0.3.0 names no port, so a site starts a TLS handshake with any announced port of that host
  (`test_certificate_of_an_earlier_release_permits_only_one_port`, an expected failure). Refusing such certificates was tried. That test passed,
  but sites then ignored the true address too, which takes every aggregator of an upgraded federation out of use.
- **Proof that every fix does:** Such an aggregator's port may have been edited, and no signed document holds it. A site's view of an
  announcement is the same whether the port is true or false, so it accepts both or neither. `coordinator replace` gives the node a certificate with a port.
- **Test:** `tests/site/test_announced_values.py`. Its tests of the host, the port and the attempt number were expected failures.
- **Cost:** A site fetches the policy once before version 0. `Endpoints` carries about 550 bytes for each node. After an excessive attempt number the authority must sign a policy.
  ECDSA signatures vary in size, so the deterministic simulator now draws them at one size.
