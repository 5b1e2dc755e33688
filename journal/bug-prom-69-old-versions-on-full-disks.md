# PROM-69: no compacted version was readable while all disks were full

- **Found by:** An independent test, run by a model, of disk faults.
- **Symptom:** With head version 18, `model get --version 3` failed with `No space left on device`.
- **Cause:** A rebuilt model was served only from a file in `data/rebuilt`.
- **Fix:** If that file or its lock cannot be written, the worker serves the verified bytes from memory. A model that replicas keep whole still yields the disk error, which moves sites to another node.
- **Test:** `test_compacted_models_are_served_from_memory_on_a_full_disk`.
- **Cost:** On such a disk each worker rebuilds for itself, and holds up to two models for 60 s.
