# HANG-34: Event loops stalled at the reveal of 6,000 sites

- **Found by:** A simulation of 6,000 sites ([overload.md](overload.md)).
- **Symptom:** Loops stalled for 3 to 4 s, which can cost a leader its lease.
- **Cause:** A process requested all share tables at once. Up to 32 threads read them, each with four more for its digest, and starved the loop.
- **Fix:** A process reads at most two blobs above 1 MiB at a time. The wait is in the thread, so a stalled disk is still bypassed after the same time.
- **Test:** `tests/storage/test_concurrent_blob_reads.py`.
- **Cost:** The load can take about a second longer.

Four processes each read 750 MB in 26 blobs, three times, on a loaded machine:

| | Longest stall of a loop, s | Load, s |
| --- | --- | --- |
| Before | 0.24 to 1.96 | 0.5 to 2.8 |
| After | 0.12 to 0.43 | 0.9 to 1.7 |

A wrong guess was NumPy's huge pages: without them, loops still stalled for up to 0.65 s. The run of 6,000 sites was not repeated,
so it may have had further causes.
