# One link for a site's jobs and for its shop

## The transfer queue

Two uploads that share a link both end late. The figures are of `tests/site/test_link_queue.py`, in virtual time, for two uploads of 100 s with deadlines of 120 and 400 s.

| Option | Result |
| --- | --- |
| Share the link | Both end after 190 s, so one is lost. |
| A lock around each upload (not built) | An upload that its node paces would hold the lock, and a later arrival with an earlier deadline would wait. |
| Pause the body of an open request (not built) | A node ends a request after two liveness timeouts without bytes, and keeps its reservation until then. |
| **Only a moving transfer blocks; a blocked one has no request, and resumes** | They end after 100 and 200 s. A preemption costs a connection and its buffered bytes. |

Each further rule has its own case in that file:

- Plain deadline order lets a hopeless upload (200 s, due in 100) take the link from a feasible one (100 s, due in 150). Late transfers go last, and the second ends after 100 s.
- A stalled upload costs the next job 6 s once. It must move 4 MiB before it blocks again, or each new connection would preempt the other job just to fill its buffers.
- The transfer that takes over from a stalled one discards that one's samples, so the rate stays within 10%.
- A probe for a job whose model no node serves held the shared lock without end, and blocked every job's transfers. Another job now waits 5 s for it.
- The queue alone does not help trainers that use their whole deadline. So the deadline, and the rate from which a node paces, include the uploads that come first.

Wrong guess: all prefetches were equal. The first full-size run showed idle jobs' refreshes ahead of the announced job's prefetch, and they are now ordered.

The leader does not know of the wait. It predicts each upload at the whole link's rate, so a wait can never make it cut a site off early, but its estimate of the phase's end is too low.

## `--max-mbps`

| Option | Verdict |
| --- | --- |
| Sleep between the chunks of each body | It misses handshakes and WebSocket messages, and a probe of up to 1 MiB fits the buffers. Not built. |
| `SO_MAX_PACING_RATE` | Only for sending, and for each socket. Not built. |
| **Relay each socket through a token bucket, below TLS** | The rest of the agent sees a slow link, which it already handles. Unlimited sites do not use the relay. |

Measured at a proxy on loopback, with one site at 8 Mbit/s (7.6 of payload) and two jobs of 2.5M parameters: the busiest 5 s carried 7.61 Mbit/s up and 7.62 down, and the busiest second 7.62 and 8.17.
Both versions counted the site. The job with the earlier deadline had its model after 11 s, and the other after 21 s.

## `--available` and `trainer_version`

A closed site stays connected. If it disconnected, the leader could not tell it from a failed one. It reports the seconds until it closes, and its node converts them to the cluster's clock, so a site's clock needs to be right only about its own hours.
An announcement takes only sites that are open now, because a closed one could not prefetch. The opening drops announced sites whose windows no longer fit.

A sample has a fixed size, on which the signed parameters depend, so ineligible sites can fill it. They decline before the keys, like absent sites. Letting a closed site serve on the committee was rejected:
its traffic would be small, but "closed" would no longer mean what its owner expects.

The next change is found by reading the wall clock for each following minute. That needs no rule for a skipped or repeated hour.

## Metrics

Adding a label to the released series would change the result of `max(secagg_head_version)` once a second job exists. So those keep describing `default`, and every job has `secagg_job_*` series.
