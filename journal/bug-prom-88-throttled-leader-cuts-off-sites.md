# PROM-88: A throttled leader cost two live sites a round

- **Found by:** One run of the test suite, while a second one shared its cores.
- **Symptom:** In `degraded_3-throttle-leader-keys`, the keys phase ended after 24 s, and listed two live sites as `not_connected`. The version was right.
- **Cause:** Inferred, because the failure did not recur. The old leader stopped leading only 19 s after the throttle began. A leader that hears neither
  its successor nor the store keeps its sites for 15 s and a grace, but the successor awaits them for 17 s.
- **Fix:** A leader steps down as soon as any replica says that it follows a later one. A degraded node also resets its sessions after 0.5 s, and
  its probes pause, because they filled the link that carries the notice.
- **Test:** `test_leader_that_hears_neither_its_successor_nor_the_store_releases_its_sites`, of whose two seeds one fails without the fix.
  The matrix's case has no exception any more. All 18 throttle cases that were run passed, at a load average of 80 on 32 cores.
