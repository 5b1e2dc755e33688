# LOSS-62: `recover` refused the newest disk with one flipped bit, and named an older one

- **Found by:** An independent test of the operator's tools, run by a model. A regression from the fix of LOSS-56.
- **Symptom:** On a damaged disk at version 5, `recover` named a peer with "a version from 2 to 6". That had version 2, and three versions were lost.
- **Cause:** A damaged disk ranked as a backup, and each of the peer's log entries after its checkpoint counted as a version.
- **Fix, test and cost:** Those of [LOSS-61](bug-loss-61-recover-names-older-unranked-disk.md).
