# PROM-60: a renewal stopped an aggregator whose port was edited under 0.2.0

- **Found by:** An independent test of the operator's tools, run by a model. A regression from the fix of PROM-55.
- **Symptom:** After an upgrade and `renew --all`, the aggregator's next start failed with "address.ports.site=22030, expected 22020".
- **Cause:** The renewal added the port from the authority's record to a certificate that had none.
- **Fix:** An aggregator's renewed certificate names the port of its previous one, or none.
- **Test:** `test_renewal_adds_no_port_to_a_legacy_aggregator`. The original case passes.
- **Cost:** SEC-24 applies to an aggregator from before 0.3.0 until its key is replaced.
