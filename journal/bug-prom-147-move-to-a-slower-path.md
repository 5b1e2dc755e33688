# PROM-147: A site that has moved to a slower path can stay there (open)

- **Found by:** An independent test of [PROM-146's fix](bug-prom-146-site-stays-after-a-move.md). It is a regression of PROM-140's fix, and what PROM-146's left of it.
- **How it shows:** A site's own uplink falls from 9 Mbps to 500 or 600 kbps for 20 s, and another path is slow. The code before PROM-140's fix stayed and counted the site in each case.

| Case | Result | Cause |
| --- | --- | --- |
| The next path just meets the deadline | A round of 114 s instead of 39 s | After a move, only a missed deadline causes another. |
| Five replicas, and all other paths are slow | Six sites cut off in two runs; one with three replicas | Three moves do not return to the first node, and each takes time. |
| Two jobs | Both sites that moved were cut off | By reading: only the transfer that has the estimator is watched. |

- **Why the fix of PROM-140 stays:** Its bug needs one fault, and cut off a site in three of three sweeps, against none with the fix. Each case above needs two.
- **Attempts:** Blocking the return (PROM-143) and watching the next connection (PROM-146) each left such a case. A site has to remember each path's rate, and to measure its own link apart from them.
- **Test:** `test_fast_site_leaves_a_slower_path_that_just_meets_the_deadline` is expected to fail. The other two cases have no test of their own.
