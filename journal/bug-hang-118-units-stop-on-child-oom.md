# HANG-118: The systemd units stopped the service when one child was killed for memory

- **Found by:** An independent test of the dependencies, run by a model.
- **How it showed:** Both units had the effective `OOMPolicy=stop`. A private site would then vanish instead of uploading noise.
- **Cause:** That is systemd's default.
- **Fix:** Both set `OOMPolicy=continue`. No kill was run under systemd.
- **Cost:** None.
- **Test:** `tests/test_service_units.py`.
