# HANG-150: A cluster with a ledger of some years never restarts

- **Found by:** An independent test of the operator's tools, with generated entries and unchanged programs.
- **How it showed:** After a restart of all replicas with 105,120 or 262,800 entries (two or five years of one job), no leader appeared in 240 s. Each replica called the other two unreachable.
- **Cause:** A summary of the ledger costs about 20 µs an entry, or 5.4 s at 262,800, and its request had a fixed timeout of 3 s. A request that had timed out still waited for the disk's lock and made its own summary, so the backlog grew. A join had the same timeout. An offer verifies every entry, and would have met its 120 s at about 1.2 million.
- **Fix:** Each report states the length of its replica's ledger, and these timeouts grow by 200 µs for each entry of the longest. The requests that waited for one summary share the next.
- **Rejected:** An incremental summary. It still lists the directory, so it only moves the limit. Doubling the timeout after each failure would let a hung disk delay every rebuild, also with a short ledger.
- **Result:** The same script had a leader after 154 s, on saturated cores (load average 102). The ledger is read twice by the supervisor and once by the core.
- **Cost:** A peer that answers reports but whose disk hangs delays a rebuild by 10 s more for each year of one job. During a replica's first read, its peers can still call it unreachable.
- **Tests:** `test_replicas_with_long_ledgers_restart` and `test_summaries_that_waited_for_one_read_share_the_next`. All three cases fail without the fix.
