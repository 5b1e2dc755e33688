# HANG-4: a slow survivor that vanished aborted the round of a jump

**Found by** the measurements of [the split upload](progressive-upload.md): 24 of 29 jumps aborted at 15% dropouts. An independent
test of the clients' record, run by a model, added that a site which restarts holds the attempt until its deadline.

**Cause.** A slow site became a survivor with its low bits alone. If the sum then needed the high bits, only that site had them, and the
frozen set could not drop it.

**Fix.** An upload is one part again, so a survivor has sent everything that any sum within the headroom needs.

| Option | Why not |
| --- | --- |
| Drop the site once the trailer shows the jump | Its trailer secret is open by then. Opening its mask key too breaks P3. |
| Keep two parts, and count a site only with both | The round waits for the same bytes as with one part. |
| Count a site with one part only at the deadline | The abort remains, for just the rounds that are late. |
| Calibrate before every main run, and send less headroom | The calibration ends before the slow sites have trained, so a jump of theirs within the stated headroom aborts. |

**Test.** `tests/deterministic/test_jumps.py`; 8 of its 19 cases failed before. `benchmarks.jump_aborts --jump 100` aborted in 0 of 4 runs,
against 11 of 14; scaled to the alliance, those rounds took 488 to 503 s of virtual time.

**Cost.** A slow site sends 26 bits for each parameter instead of 19.3, or 13 with the forecaster's updates. At 2 Mbps and 20M parameters
that adds 67 to 130 s to a round, by calculation. On the varying links of `alliance-degraded.toml`, the slowest sites may then miss
the upload deadline. Uploads lost the parameter `part`, and attempt records `waited_for_extensions`.

The case waits for an extension's file. Its copy kills and restarts the slow site once its upload is committed, and also requires
that this attempt publishes all 8 sites; it passes.
