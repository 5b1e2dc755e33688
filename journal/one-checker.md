# One checker for all runners

**Problem.** Four runners each checked the average with their own arithmetic, and two also checked the chain, the shares and the retry rule.
The copies had diverged, so a bug could pass one runner and fail another:

| Check | Simulator | Deterministic tests | Demo | Site bugs | Now, in all |
| --- | --- | --- | --- | --- | --- |
| `error_bound` | Plus one unit in the last place | Exact | None | None | Exact, as the manifest defines it |
| Unit in the last place of the floor | Of the expected value | Of the published value | Expected | Published | The smaller one |
| Untouched values and signs | Yes | No | Yes | No | Yes |
| At least three sites changed the model | No | Yes | No | No | Yes |
| Chain links, survivor count | Yes | Links only | No | No | Yes |
| Retry rule | Any linear combination | Pairs of sums | Not observed | Not observed | Any linear combination, where observed |
| Two vectors under one mask | Yes | No | Not observed | Not observed | Yes, where observed |

**Decision.** Every runner records the events of `simulation/records/history.py`, and calls `check_history` and the oracle beside it.
`benchmarks/promise_check` shares nothing with them, so that one wrong check cannot hide a bug everywhere.

**What stays in the deterministic tests.** Only they see each commit, each disk's fsyncs and the plaintext shares. Their invariants between consecutive
states, such as "a committed plan never changes", have no counterpart to merge with. They also still name the aborts and exclusions that each test expects,
which is stricter than the simulator's excuses.

**Options that were not built.**

- An incremental checker would stop a deterministic run at the violating event. But the simulator's events arrive from many processes out of order,
  and its audit follows the run, so most checks would need a second, deferred form. The deterministic runner instead checks the whole history whenever it has grown
  by half, and at the end, also after another failure. In a profile of three schedules, all checks of commits took under 1% of the time.
- The site bugs as scenario files: simulated sites share processes and have no trainer process, so a segmentation fault, a held GIL or a fork cannot be one.

**Cost.** A wrong guess was that this would save about 700 lines. The overlap was about 150, and recording the events takes nearly as many.
The site bug benchmark now computes in float64 instead of fractions. Its float32 inputs leave that error eight orders of magnitude below the floor.

**Tests.** `tests/simulation/test_checker.py` violates each shared check, and `tests/deterministic/test_injected_bugs.py` reaches them from bugs in the production code.
About 20 invariants of the deterministic checker had never been seen to fail; `tests/deterministic/test_checker.py` now violates each.
