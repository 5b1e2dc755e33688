# PROM-93: A resumed replica set the cluster clock back, so an attempt outlived its deadline

- **Found by:** An independent check of the promises, run by a model.
- **How it showed:** With `round_seconds=24`, an attempt published after 31 s, and its record said 5 s.
- **Cause:** The resumed process read its successor's old updates from a socket buffer, and took their times as current.
- **Fix:** The clock goes back only once updates have kept saying so for 2 s of local time, which a buffer's burst does not last. An update from before the last known time cannot have been buffered,
  and applies at once.
- **Not chosen:** A limit on the rate at which the clock goes back. A leader that has never followed another can be hours behind, and its followers would have wrong deadlines for days.
- **Cost:** None.
- **Open:** PROM-20, a commit that was sent before the deadline and appears after it, has another cause.
- **Test:** `test_buffered_updates_do_not_set_the_clock_back`.
