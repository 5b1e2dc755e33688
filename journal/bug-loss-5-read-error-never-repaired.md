# LOSS-5: an unreadable blob was never repaired

**Found by.** An independent test of storage, run by a model.

**Symptom.** EIO on one replica after the other lost a version, under `healthy`.

**Cause.** The OSError escaped before any fetch, and the repair then accepted the file for its size.

**Fix.** An unreadable file counts as missing, and a verified copy from a peer replaces it. The repairer remembers each
failed blob, retries it every 5 s and reports its version. A failed local write is reported as such. Exhausted
descriptors or memory are not taken for damage.

**Test.** `tests/coordinator/test_repair.py::test_unreadable_file_is_reported_and_kept_until_a_peer_replaces_it`.

**Cost.** A transient error costs one needless copy.
