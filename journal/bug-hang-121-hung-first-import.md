# HANG-121: One job's first import kept the site out of all jobs

- **Found by:** an independent test of rounds, run by a model.
- **Symptom:** After 75 s the site had not connected, and its log was empty.
- **Cause:** The agent started only after each trainer's import, one after the other.
- **Fix:** All trainers import at once. The agent starts at most 20 s after the first is ready, and a job that is not
  ready withdraws from its rounds. An import logs a warning after 15 s, and at each doubling. It is not killed, because
  it may load data for longer than any round.
- **Test:** `tests/site/test_first_imports.py`.
- **Cost:** An import that fails after the agent has started no longer ends the site; it is logged and repeated.
