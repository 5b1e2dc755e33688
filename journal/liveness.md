# Liveness of the supervisor

The rebuild's safety had a model check, and its liveness had none. An independent test then found six states in which a connected majority
published nothing (HANG-101 to 103). [contributing/rebuild.md](../contributing/rebuild.md#the-rule-of-progress) states the rules.

## The check

`tests/deterministic/supervised/liveness.py` blocks directed links in two steps, 4 or 25 s apart. It may restart any replicas in either step, and
make one lossy or distant. It requires two further versions, each within 30 s. Three replicas have 9,390 scenarios; 727 are drawn for five.
It omits the scenarios of [HANG-110](bug-hang-110-majority-waits-for-a-member.md), in which a restart meets a member that nobody reaches.

| Code | Scenarios of three replicas | Stalls |
| --- | --- | --- |
| 0.4.0 | The first 82 | 18, among them HANG-101 and three cases of HANG-103 |
| The rule of progress and the relay | The first 155 | 1: a participant copied from an unreachable source first |
| With all changes below | The next 99, and 68 of five replicas | 0 |

The full enumeration takes about a day of CPU time, and has not been run. The supervised checker knows one job, so HANG-102 has a test in the
simulation without supervisors. The simulated etcd has no packet sizes, and reproduces the lossy case poorly: real processes found the last three faults below.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| What shows progress | The leader's own signal; whether the voters run and etcd answers | The second, and any newly stored entry. A core that starts slowly or cannot load a model has no leader either, and a rebuild would only restart it again. |
| Who rebuilds | A stopped replica; any | Any. The only replica that reaches all members may be the one whose etcd still runs. |
| When the time counts | Since the last release; while a rebuild is possible | The second. Otherwise the end of every partition would start a rebuild before etcd's election. |
| A member that only the leader has lost | Ask a peer before removing it; hand over the leadership; relay | Relay. A member that is kept but gets no entries cannot stand in, and with five replicas no leader may reach all. |
| A restart with one link down | A rebuild; a join through one peer | The join. The other two keep training, so no rule would start a rebuild, and the restarted replica would stay removed. |

## What failed

The lossy case allows 25 s from a restart to a version. The first implementation took 4 to 29 s in 17 restarts, for three reasons.

1. **A member kept a leader and outdated voters.** etcd's heartbeats passed while no entry did, and the read of the voters had no timeout.
   That replica claimed that the cluster could release. With dropped large packets, this cost 34 s. A read that takes 2 s now counts as a failure.
2. **The relay made a lossy replica return more often.** A restart then needed it. It now has to keep up for 4 to 10 s after repeated lateness.
   A replica that was merely down or paused still returns at once, because any delay widens HANG-110.
3. **A late offer stopped the generation that had just started.** An offer now names the generations that its sender saw.

The wrong guess was that the second was the main cause: with it and the third alone, restarts still took up to 28 s. With all three, 12 took 6 to 18 s.

## Safety

No rule of `rebuild_rules.py` changed. The model has no network and no clock, so it already covered relays and a rebuild at any time.
It gained two safeguards, and has a counterexample without each: a peer polls the majority anew for a join, and a disk counts as a
ledger only with its whole chain. These changes have had no independent review.
