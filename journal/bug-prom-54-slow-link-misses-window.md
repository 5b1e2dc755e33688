# PROM-54: A slow link's transfers exceed the upload window (open)

- **Found by:** A full-size run of `scenarios/alliance-degraded.toml` at 7d9e339, by a model.
- **Symptom:** Rounds took 577 to 589 s and cut off 5 live sites, all on links that vary between 1.14 and 1.9 Mbps. At 478917b,
  rounds after the first took 511 to 533 s and cut off none.
- **Cause:** The fix of [HANG-4](bug-hang-4-vanished-survivor-aborts-jump.md) raised a slow upload from about 19 to 27 bits a parameter.
  With a delta of 12 bits before it, a site moves 780 Mbit for 20M parameters. The upload window of 570 s, less 10 to 60 s of
  training, then needs a mean rate of 1.39 to 1.53 Mbps. Those links average 1.52 Mbps.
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

## The run at 467d6fd

It cut off 14 live sites, at load averages of 94 to 313. Each site's mean rate was recomputed from the seed, with an estimated start time.

| Live sites on varying links, versions 2 to 4 | Count | Mean rate, Mbps | Start of the upload, s |
| --- | --- | --- | --- |
| Cut off: 6 as `link_too_slow`, 8 as `missed_deadline` | 14 | 1.31 to 1.55 | 173 to 241 |
| Counted | 42 | 1.43 to 1.66 | 147 to 240 |

The two that were cut off at 1.50 Mbps or more had trained for 56 s. No site on a constant link was cut off.

Each of these rounds had a replica fault, so the leader used half of the reserve and closed the uploads at 585 s. The overloaded machine then needed
over 14 of the remaining 15 s. A slower publication would have passed the deadline. The extension stays, because it counted sites that finished after 570 s,
and no abort was seen.
