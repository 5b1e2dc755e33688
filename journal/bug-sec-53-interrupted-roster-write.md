# SEC-53: an interrupted write loses a site's roster

- **Found by:** A model's reading of SEC-49's fix. It was reproduced on the site's classes with a failing write, not on a running federation.
- **Symptom:** After a write of `roster.bin` was cut short, and a restore reused a roster index, the site permitted a survivor set that
  differed from a known one by one site.
- **Cause:** The file was deleted and rewritten without an fsync, as a cache. Since SEC-49 it gives the indexes of the known sums their meaning.
- **Fix:** `write_durably`, in a thread.
- **Cost:** Two fsyncs at each site for each new roster. A site that joins a run under a roster that it could not store keeps its old indexes,
  like one that has lost the file.
- **Test:** `test_interrupted_write_keeps_the_stored_roster`.
