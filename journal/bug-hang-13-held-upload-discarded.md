# HANG-13: a complete held upload was discarded when its site left

**Found by** an independent test of the protocol, run by a model. All 8 uploads were on nodes, and every
attempt aborted.

**Cause.** The leader took held uploads only from the sites that it still awaited.

**Fix.** In a round with deferred uploads, any upload counts while a connected node holds it.

**Test.** `test_held_upload_counts_after_its_site_has_left` in `tests/deterministic/test_retries.py`.

**Cost.** None.
