# PROM-38: A node deleted more partial uploads than it had to

- **Found by:** A model developer's reading of the code and fault runs.
- **Symptom:** In a unit test, an upload that lacked a twentieth of its size deleted three prefixes, where the smallest sufficed.
- **Cause:** `evict_prefixes` freed the waiting upload's whole missing size, whatever space remained, and even if the upload would still not fit.
- **Fix:** It computes the shortfall as the admission does, keeps the largest prefixes that fit, and deletes nothing if that cannot admit the upload.
- **Test:** `test_eviction_deletes_only_the_prefixes_that_an_upload_needs`. It was not shown on real processes.
- **Cost:** None.
