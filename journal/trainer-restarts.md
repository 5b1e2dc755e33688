# A failed trainer is replaced, not repaired

## Problem

The adapters undid a failed call in memory, and each fix found another thing that a call can change. They never saw the optimizer: with a
module-level `Adam`, one NaN gradient excluded a site from all seven remaining versions of a review's run. A finite divergence was worse, because
the call counted as a success, and its private layers were saved before the site withdrew the update as an outlier.

## Decisions

**The agent undoes a call, with hard links.** Only the agent learns of an outlier, and only it survives a crash. Before each call it links the
state files into a generation; after a failure it links them back and replaces the process. The files' format is unchanged.

| Option | Why not |
| --- | --- |
| The adapter retains the generations | It cannot know that its result was refused, and each adapter would repeat the logic. |
| Snapshot all of `data/trainer` | It would undo a trainer's logs and caches, and files that are written in place need copies. `secagg.save_state` opts in instead. |
| Return to an older generation after repeated failures | An outage of the data looks the same. [WRONG-46](bug-wrong-46-repairs-of-nan.md) was such a guess, so Flower's every-third-call fallback is deleted too. The cost: a late-noticed divergence needs one command. |
| Retain the last N | A row that is read once in 100 calls would outlive its last good value. Thinning by gap over age retains, of 500, the last 12 or more, and no gap above a quarter of its age. |

**The replacement starts at once, and its import is no part of a call.** Before, it started with the next call and counted towards that call's timeout.
One process at a time still resonates: with a 13 s import, 12 s rounds and an exception on every second version, each new process was ready
just in time for a failing version.

| Option | Result |
| --- | --- |
| Keep the process after an exception if its import is slow | Not built. The site would be counted with whatever the call left behind. |
| A permanent standby, or a fork after the import | Not built. It doubles the memory, and a module that reads a checkpoint at import would hold a stale one. A fork is unsafe with CUDA and threads. |
| A standby only after a slow replacement has failed too, until the first result | Chosen. In that run the site missed versions 2 to 4 and was counted in 5. Both processes import the same files, so neither is stale. |

The cost stays real: a round waits for the import as for a slow trainer, and the standby's memory check sees the host, not a cgroup or a GPU.

**`Site.run` verifies, and raises.** Ending the script after any failure would break every released script at its first transient exception. Clearing the
optimizer would be another repair, and is wrong for optimizers that keep state in their parameter groups. So the PyTorch adapter reloads values, compares the
module's structure with that before the call, and watches optimizers through PyTorch's global step hook. It raises when a stepped optimizer is *used* again,
because testing whether one is still alive fails for frameworks that retain a finished one. The first design passed only a flag "the previous call failed";
a wrapper that raised before it reached the adapter then made the adapter distrust its last good call, so each call has its own outcome object.
Plain trainers get the flag, since nothing else can know their variables.

**The restore of resized, pruned and retied tensors stays.** The review proposed fixed names and shapes. But released state files hold such entries, and
every failure is now a restart, which needs that code more than before. Only what a file cannot hold, submodules and hooks, is refused, in the call that adds it.

## Copies

With a frozen, excluded base of 256 MiB, the adapter's peak is now 285 MiB above that of `fit` alone. The check for load hooks compares checksums instead of
clones, and the state is serialized once into the buffer that is written. The first checksum used `Tensor.numpy()`, which makes a storage unresizable
for good and broke quantization observers.
