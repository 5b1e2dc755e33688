# HANG-34: A peer's pause left a replica with dozens of connections

- **Found by:** CI. `test_short_soak` failed once: Python's memory grew by 10.5 MiB, and the files other than site connections from 111 to 152.
- **Measurement:** Three short soaks recorded each process's memory and connections by port. They passed, with 3.4 to 5.2 MiB of growth. Over their
  39 samples, memory rose by 0.30 MiB for each file (correlation 0.94), so 41 files account for the failure. The files were TLS connections between nodes.
- **Cause:** Three mechanisms multiplied.
  1. Each blob's optional copy to a paused replica waited for up to 30 s on a connection of its own. The faster the rounds, the more of them.
  2. When the replica resumed, all those connections entered the pool, and stayed for 30 to 60 s.
  3. In the supervisor, asyncio fills a buffer of 256 KiB for each TLS connection. Its polls of a paused peer or of etcd added about 2.5 MiB.
- **Fix:** A process keeps its 16 newest background copies, and cancels older ones. A pool closes all but two idle connections to an endpoint after
  1 to 2 s. The supervisor's TLS buffers have 16 KiB.

The leader's growth after a follower's pause of 20 s during training, in one run each at a load average near 100. Pauses of 4 s added at most 19 files
there, because rounds took seconds.

| Version | At the follower's return | 10 s later |
| --- | --- | --- |
| Before | 102 files, 10.1 MiB | 100 files, 10.4 MiB |
| Shorter pooling and smaller buffers | 91 files, 8.5 MiB | 0 files, -3.2 MiB |
| Also at most 16 background copies | 17 files, 5.3 MiB | -6 files, 2.0 MiB |

The memory is that of all three Python processes, and idle ones shrank in the first two runs. The core alone grew by 15.0, 14.0 and 2.9 MiB.

- **Tests:** `test_only_the_newest_background_copies_wait_for_a_paused_replica`, `test_surplus_connections_of_a_burst_close_before_the_keep_alive_timeout`.
  The soak and its limits are unchanged. The buffer size has no test of its own.
- **Cost:** A burst of more than two parallel requests to one endpoint repeats its TLS handshakes after a pause of a second. A replica that resumes
  fetches the blobs whose copies were cancelled.
