# PROM-54: A slow link's transfers exceed the upload window (open)

- **Found by:** A full-size run of `scenarios/alliance-degraded.toml` at 7d9e339, by a model.
- **Symptom:** Rounds took 577 to 589 s and cut off 5 live sites, all on links that vary between 1.14 and 1.9 Mbps. At 478917b,
  rounds after the first took 511 to 533 s and cut off none.
- **Cause:** The fix of [HANG-4](bug-hang-4-vanished-survivor-aborts-jump.md) raised a slow upload from about 19 to 27 bits a parameter.
  With a delta of 13 bits before it, a site moves 800 Mbit for 20M parameters. The upload window of 570 s, less 10 to 60 s of
  training, then needs a mean rate of 1.43 to 1.57 Mbps. Those links average 1.52 Mbps.
- **Test:** `test_slow_link_of_the_main_job_is_counted_in_consecutive_rounds` in `tests/deterministic/test_slow_links.py`. Its case of
  1.3 Mbps is an expected failure, and passes on 0.2.0.

No fix was built. These were considered:

| Option | Why not |
| --- | --- |
| Split the upload again | It restores HANG-4, which aborts the round for all sites. |
| Give every slow site half of the reserve | 15 s are 2.6% of the window, and a failover during reveal needs them. |
| Extend the attempt | It breaks `round_seconds`, and a straggler stalls all other sites. |
| Send fewer bits | That gives up the accuracy floor, or the headroom for a jump. |

A larger `round_seconds` lowers the required rate in proportion.
