# PROM-2: Trainers that returned by the deadline were cut off in the queue

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** 14 to 20 of 20 sites missed every first attempt.
- **Cause:** Each site reserved only its own transfer, so all began at the same moment.
- **Fix:** Each site also reserves the queue of the whole sample; see journal/trainer-deadline.md.
- **Test:** `tests/site/test_trainer_deadline.py`: `test_deadline_reserves_the_queue_of_the_sample`,
  `test_simultaneous_uploads_fit_the_window`.
- **Cost:** In the main job, a fast site's deadline moves from 562 to 277 s after the opening. Nodes that need more than half
  of the window for the sample's uploads, or have under 100 Mbit/s in all, cut off the end of the queue until those sites
  have doubled their reserves.
- **The remainder:** Before the first uploads, nobody knows the nodes' capacity. The status now carries the leader's last measurement, which a site reserves
  even beyond half of the window. Without one, it assumes 10 Mbit/s, and keeps an eighth of its slack for training.
  `test_first_uploads_fit_the_window_on_slow_nodes` shows both in a model of the queue; no run with slow real nodes was made.
- **Its cost:** In a model's first round, `context.deadline` of the main job is about 70 s after the download. A later trainer is still counted.
  Uploads that need more than seven eighths of the window do not fit.
