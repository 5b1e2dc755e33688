# A slow site's probes overstated its uplink

- **Symptom:** On an overloaded machine, one slow site got no narrow upload. In the main job that lengthens the round by up to 80 s.
- **Cause:** A probe's rate is its size over its duration minus that of an empty request, up to four times the rate without that subtraction.
  The leader narrows only uploads that take more than half of the typical slow one's time. A site that already had a rate also adopted the first probe's
  estimate, whose empty request includes a handshake, and no later probe could lower it. An empty request that was delayed by 0.7 s sufficed.
  I reproduced this with given durations; the original run was not kept, so its cause is inferred.
- **Fix:** If an uplink is slow at the probe's plain rate, subtracting the latency raises that rate by at most half.
- **Tried:** The same limit for every probe that does not prove a fast link. It lowered the estimate of a fast link after five stalled probes to 4.5 MB/s, and failed that test.
- **Cost:** A fast uplink with a very long or overloaded path looks slower until its first upload. It still spends no accuracy, which needs the upper bound (`proven-slow-links.md`).
- **Test:** `test_delayed_empty_requests_do_not_cost_a_slow_site_its_narrow_upload`; four of its six cases failed before.
