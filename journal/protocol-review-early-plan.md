# Protocol review: early plans, incarnations and job names

A model that wrote none of these changes reviewed them. The questions were privacy against a lying coordinator, wrong
averages, missed accuracy floors, stalls, and sites that release 0.3.0 (3f62261) counted and that are now lost.

No wrong average, missed floor or reused mask was found. One privacy defect (J1) was found and is fixed.

## Findings

| | Finding | Evidence | State |
| --- | --- | --- | --- |
| R1 | After a missed floor, an abort in the report phase under an early plan raised `KeyError` in the leader. Sites without a report counted as late uploads. | `MemoryCluster` | Fixed in 5daa0a8b; the case passes. |
| R2 | A site that answered the limits, was committed and then restarted left the bound set. The survivors were then not within it, which members refuse. | `MemoryCluster` | Fixed in 5daa0a8b; the case passes. |
| R3 | One hung trainer beside a 1.5 Mbps site deferred the uploads in every round but the second: 853 s, against 570 s in 0.3.0. A trainer that jumped from 10 to 500 s cost a deferral too. | Paired simulation | Fixed in 0cca292d: 571 s and 529 s. |
| R4 | With a hung trainer, and updates that alternate 33-fold, three of four rounds took two aborts and 1,352 s. A retry's cached results made the forecast reliable again. | Paired simulation | Reduced in c5b479d4 to one abort and 782 to 1,076 s in every round. 0.3.0 takes 570 s without an abort. P7 now states the exception. |
| R5 | A trainer that ended 1.5 s before the upload deadline got no extension for a failover. 0.3.0 counts it. | Paired simulation | Fixed in c5b479d4; the case passes. |
| R6 | A site is told that its early upload is committed, and vanishes. If the updates have grown 10-fold or fallen 100-fold, the plan does not fit, and the retry lacks that site. 0.3.0 counts it without an abort, also at 100-fold growth. Factors of 4 and 0.1 pass. | Paired simulation, 6 sites | **Open**, and documented. Only more headroom would make it rarer. |
| R7 | Without a forecast, a slow site with less than 25% slack loses its upload to the wait for a long trainer, and nothing defers. | Paired simulation | Open. 0.3.0 loses that site too. |
| J1 | Each job's guard had its own roster serial. A lying coordinator could use revoked keys in another or a new job, at a site that had seen the revocation. | `Guard` | Fixed in 00ed0391; read, and its tests pass. |
| J2 | `authority sync` saw only the incarnations that sites reported to the default job, so another job could stall after two restores. | Reading | Fixed in 00ed0391; read only. |
| I1 | If a restored authority signs an incarnation number again, a lying coordinator can hide the sites' reports. A roster of the lost history then outranks a new revocation. | `Guard` | Documented in a7073d84. The leader of 0.3.0 could lie about the minimum serial likewise. |

## Early plan

These are arguments from the code, unless a run is named.

| Property | Why it holds |
| --- | --- |
| No mask or offset is reused | `Participant` accepts one plan and creates one upload in a run. A mismatch and a deferral end the run. |
| A lying coordinator gains nothing | Sites always accepted any admissible masking set within the participants. The relaxed member check was optional for the coordinator, because a member without a bound statement skipped it. |
| P3 | A member accepts one statement, whose survivor bit alone selects the kind of share. Outliers and late trainers are dropouts. Reports use the share key, which is never opened. |
| No subgroup | A member signs one set for each sum. Batches of reports are stored, but never summed. A mismatch opens small sums that its retry repeats, which the threat model lists for every abort. |
| No overflow | `find_plan_error` precedes the survivor set. With its range check disabled, 7 of the 15 cases of `tests/protocol/test_early_plan_extremes.py` fail. The three failures that were read were checksum aborts, so the decoder is a second defense. |
| The floor | The decoder checks it for the survivors. 120 random federations, with five dtypes and jumps over their whole range, met it within two attempts in every round. |
| Outliers | `find_disputed_size` aborts unless both lists of limits select the same sites. |
| Failover | 33 simulations lost the leader around the deferral, the early plan and the upload deadline. One failed (R5). |
| The retry rule | In 8 simulations of 9 of 12 sites, all replicas stopped in the publish phase. Each retry measured its plan, and deferred at most once. |

The paired simulations ran 8 sites in both releases, with the main job's durations, links from 1.3 Mbps to 1 Gbps and training times of
10 to 500 s. Each had one seed and one replica. In 28 such pairs before the fixes, with first rounds and jumps of the times and sizes, no site
that stayed connected and that 0.3.0 counted was lost. A first round with long trainers takes up to 242 s longer.
Ten cases ran after the fixes, in the new code only.

A wrong guess: the extra bits of an early plan were expected to cut off slow sites that report late. They did, at 25 bits a value,
but 0.3.0 lost the same sites.

## Incarnations and jobs

- A descriptor names its policy, and the guard requires the pair of policy serial and attempt to increase. No run can be joined twice, whatever incarnation accompanies it.
- A policy names its job, and version 0 of each job has another digest. A descriptor, a base, a waiver and evidence all name a policy or a manifest of that chain.
- Documents from the control connection are selected by digest, and pass the same checks as fetched ones.

## Not checked

- Early plans with hundreds of sites, whose widths differ, or on real processes.
- Early plans for models with several tensors, and the extra bits for concentrated tensors.
- A mock coordinator that lies under an early plan. The privacy arguments above are not proofs.
- Repeated restores on real processes, and the head's documents beyond reading their code.
