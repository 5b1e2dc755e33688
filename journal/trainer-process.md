# The trainer's process

## Problem

The trainer ran on a new thread of the agent's interpreter for each call. On real processes:

| Trainer | Result |
| --- | --- |
| One C call holds the GIL for 35 s | No heartbeats, so the site was dropped 530 s before its deadline |
| Hangs once | The site never trained again, and every later round waited for its deadline |
| Writes to its array after returning | Every attempt aborted |
| Forks a worker, parses arguments, starts Lightning's `ddp` | The worker kept `data/lock`; the parser saw secagg's arguments; the second rank ran a second site |
| Runs PyTorch when the site exits | SIGABRT |
| None | 306 MiB after one round at 20M parameters, 1,414 MiB after twelve |

The update was also `trained - mapping of the cached file`, verified once. One flipped bit in that file
published a version that was wrong by 3.7e36.

## Which process is the child

A closure cannot be sent to a child without pickling or forking, and a fork after CUDA or a thread pool has
started is unsafe. So under `Site.run` the agent is the child. Under `site run` the trainer is, because
only a child can be replaced. Both use the same client, channel and host.

## The cached model

Verifying the mapping again after training would leave the upload, which reads it for minutes. The model
is read into memory, verified there, and the file is not read again before a restart. It costs one copy,
which the mapping's resident pages cost too, and the site stays in the round.

## Shared memory

CPU milliseconds for 80 MB, medians of seven, on a virtual machine with a load of about 40 on 32 processors:

| Operation | ms |
| --- | --- |
| New memfd, filled through a mapping | 119 to 127 |
| The same with `MAP_POPULATE` or `fallocate` first | 102 to 132 |
| New memfd, filled by `write` | 77 to 80 |
| Existing memfd, overwritten through a mapping | 54 |
| The same after `MADV_POPULATE_READ` | 24 |
| Copy into one NumPy array (huge pages); into 20 arrays just below 4 MiB | 10 to 14; 66 to 88 |

- The first version used one new memfd in each direction: about 240 ms. Allocation dominates, so the result
  now overwrites the call's file: about 105 ms.
- One persistent buffer would save the remaining allocation, but cannot be sealed, needs a further copy
  into the agent, and holds the last update for good. Not built.
- Giving the trainer views of one allocation would save 60 ms. A trainer that keeps one small tensor of each
  round would then keep every model, so it gets ordinary arrays.
- The result is copied by `sum(map(mapping.write, buffers))`, which never yields the GIL. `os.write` does,
  and a timer thread could then tear a result that takes 50 ms to copy. A thread that is already writing
  in C code when the trainer returns is not stopped; if it writes NaN, the agent refuses the copy.
- `MAP_POPULATE` for reading gained nothing (19 against 18 ms).
- conda-forge's Python 3.15.1 lacks `os.memfd_create`, `fcntl.F_ADD_SEALS` and `os.pidfd_open`, besides
  `TCP_NOTSENT_LOWAT`. The first two are reached through libc and constants, and the third is not used.

## Memory

Peak of the sum of both resident sets at 20M parameters, with a trainer that returns new arrays. The limit
is 531 MiB.

| Change | MiB |
| --- | --- |
| Two processes, and the cycle through the upload task broken | 409, rising to 537 in round 10 |
| Also one malloc arena | 402 to 479 |
| Also one file for each call, and the local variable below removed | 475, flat |
| Also `malloc_trim` before each call | 429, flat |

The rise came in steps of 19 MiB: each new executor thread kept the blocks that `apply_delta` had freed.
Raising the mmap and trim thresholds changed neither the memory nor the page faults (10,300 against 10,600
a round). A test with the cyclic collector disabled then found a second holder, which no measurement showed:
a local variable of the loop that releases old runs kept the last run's keys and update. Failed connections
leave cycles inside aiohttp, so the agent also collects before each call.

## Hung calls

- The leader cannot tell a hung trainer from a slow one, so the first round waits until its deadline. It names the site
  from its last report. A withdrawal just before the deadline would need a margin, and would lose the sites
  that finish inside it.
- Replacing the process at `context.deadline` would kill every trainer that trains until then. Replacing it as
  soon as a newer version exists would kill one that is merely left out of a short round. The limit is the
  longest upload window.
- With a fixed limit, a first call that compiles or loads data for longer would be killed for ever. The limit
  therefore doubles with each consecutive replacement.
- `Site.run` does not interrupt a hung call while the site runs: the next call would find the user's
  state half changed.

## Workers and ranks

The trainer has its own session, so that a replacement ends its workers. That left them alive after SIGKILL
of the agent, because `PR_SET_PDEATHSIG` is not inherited: four orphans remained after some test runs.
A pipe with `F_SETOWN` and `F_SETSIG` now makes the kernel kill the group.

Letting a relaunched rank train once would not do: Lightning starts its ranks in the first `fit` only, and
expects them in every later one. A rank therefore follows all calls. With two ranks whose gradients are 1
and 2, three versions each moved by 1.5, under `site run` and under `Site.run`.

## CPU

The target is 1.3 s a round at 20M parameters. It was measured only on a loaded machine, where it is missed:
alternating runs gave 1.26, 1.06 and 0.83 s for 0.1.0, and 1.84, 2.02 and 1.37 s now. Other runs of the new code
gave 1.29 to 1.73 s. The trainer's process takes 0.24 s, half of its page faults for the benchmark's own arrays.
Shares of the agent's samples:

| Work | Share |
| --- | --- |
| Applying the delta; a third of it is the first touch of the new model's pages | 26% |
| Quantizing and masking | 22% |
| Writing the model's file | 16% |
| TLS and HTTP | 9% |
| Magnitudes and norms | 7% |
| Filling the call's shared memory | 5% |

- Decoding the delta in tiles of 65,536 values halved its time in a separate process (504 to 254 ms), but gained
  nothing in the agent. The gain came from malloc, not the cache: with high trim and mmap thresholds it is 252 to 238 ms. Not kept.
- Joining byte planes by shifts instead of strided writes gained nothing.
- [site-cpu.md](site-cpu.md) continues from here.

## Random bugs

The first run of `benchmarks/site_bugs` published 509 correct versions without an abort, and had one violation: `status`
listed the ten sites with the most exclusions, and so omitted the one that had just failed. It now lists the most recent first.
The second run, with the same seed, had none.

## The two ways to run a trainer in 0.4.0

| | `secagg site run` | `Site.run`, `Site.run_async` |
| --- | --- | --- |
| It runs on | The main thread of a child process | The calling thread; with `run_async`, one background thread |
| `sys.argv` | The arguments after `--` | The script's |
| After a crash | The process is replaced. | The site ends with the script. |
| After a call has outlasted a round | Its stack is logged, and the process is replaced. | The site withdraws from each round until the call returns. |
| When the site stops | It gets SIGTERM, and SIGKILL after 5 s. | A `BaseException` is raised in the call. |

Each consecutive replacement doubles the timeout, up to 16 times, so that a slow first call still completes. `Site.run`
also works in a notebook, and logs to the logger `secagg`.
