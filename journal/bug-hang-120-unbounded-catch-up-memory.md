# HANG-120 (K53): a node did not limit its concurrent catch-up deltas

- **Found by:** a review of the known issues.
- **Symptom:** By reading. Each computation holds 2.5 copies of the model, and each worker ran one for each job: with 8 workers and 4 jobs of 80 MB, up to 6.4 GB.
- **Cause:** The lock belonged to one job of one process.
- **Fix:** A computation takes one of the node's slots, which are file locks. A model has as many slots as fit into 1 GiB, at least one and at most 10, and the
  base version selects one. Models of different sizes share the low slots, so together they can exceed 1 GiB by a factor of at most 2.9, the tenth harmonic number.
- **Not chosen:** `BlobStore.lock_blob` deletes its file on release, so a waiter and a newcomer can both hold it. One slot for the whole node would delay the
  last of 9 deltas at each round's start, although 5 of the main job's fit.
- **Test:** `test_catch_ups_of_all_workers_and_jobs_share_a_memory_budget`.
- **Cost:** At 20M parameters, two of a round's deltas can wait for each other. That delay was not measured.
