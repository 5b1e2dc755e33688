# A single replica that is cut off from its sites aborts before the deadline

- **Observation:** With four sites and 600 s rounds, all packets of the only replica were dropped for 45 s from the confirm phase on. The attempt aborted
  with `too_few_members` after 38 s. The retry opened 0.5 s after the link returned, and published 5 s later.
- **Cause:** The replica is its own majority, so nothing distinguishes its outage from the departure of every site. Their leases end, and too few members remain.
- **Tried:** Waiting while no site is connected. The same attempt then published after the outage. If the sites have really gone, the attempt then stays open until its deadline,
  which delays `too_few_sites` and the end of a paused federation's last attempt by up to a round.
- **Decision:** Unchanged. The promise is that a round with too few sites aborts and is retried, and the deadline is only an upper bound.
