# PROM-59: The fault matrix starved its own partition proxies

- **Found by:** A run of the whole fault matrix at 467d6fd, by a model.
- **Symptom:** Eight of the twelve `long_outage_5-partition` cases failed: all six with the target `majority`, `all-keys` and `all-upload`. Replicas
  lost their quorum before any fault, or did not reach each other for about two minutes after the partition had healed. Two cases reported P4,
  for an attempt that ended late without an injected fault.
- **Cause:** Linux's autogroups divide the CPU by session. Each replica and site host has its own, but the eight simulators shared the matrix's.
  All traffic between a case's replicas passes through a thread of its simulator. According to `schedstat`, no thread of a simulator ran for over 4%
  of the time, and the busiest of each waited for a core for 91 to 98%.
- **Wrong guesses:** The scan of `/proc` for a connection's owner took only 20 ms in another session. A stalled disk was not among the
  frequent warnings in the etcd logs of the concurrent cases.
- **Fix:** `run_case` starts each simulator in its own session. A terminal's signals no longer reach it, so the kernel kills it when the matrix ends.
  No scenario, limit, seed or check changed.
- **Measured:** The twelve cases ran from 467d6fd and from 653ab72 at once, on the same 16 cores, with `--jobs 8` each. Without the fix 7 passed, and
  the round with the fault took up to 76 s. With it all 12 passed, in at most 31 s. The two commits also differ by unrelated fixes.
- **Cost:** None. Simulators that a user starts from one shell still share a session.
- **Test:** `test_simulator_has_its_own_session_and_exits_with_the_matrix` in `tests/faults/test_matrix.py`.
