# LOSS-76: `recover` ignored a running peer that had lost its log files

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** `recover` on an older disk exited with 0 beside a peer without `.wal` files, and that peer then deleted its newer database.
- **Cause:** A peer without a log position counted as empty, unless it had a log file that it could read. The same held for a peer whose disk
  answered with `EIO` or whose address had changed. A peer whose log scan failed or took over 3 s counted as unreachable.
- **Fix:** Each such peer is compared by the version keys in its files, and causes a refusal if it cannot read them. A rejoin moves a database
  without a log to `etcd.discarded`.
- **Test:** `test_recover_refuses_beside_a_later_database_without_a_log`, and the first two tests of `test_damaged_disks.py`, which inject `EIO`
  with a mock. The original case passes.
- **Cost:** `restore` refuses beside any such peer, and `recover` beside an unreadable one, until the operator stops it.

An independent test of that fix, run by a model, still lost a confirmed command. At equal versions such a peer ranked by its checkpoint, which is up to 1 s
behind its database. Within one generation, `recover` now also compares the applied indexes of both databases.
`test_recover_refuses_beside_a_database_that_is_ahead_of_its_checkpoint` shows both directions, and the original case passes.

On a saturated machine, `test_overrides_refuse_beside_a_later_disk_without_a_log_position[failed_log_report]` once saw no refusal. Such a peer answers only the
plain report, whose timeout of 1 s included the TLS handshake; that cause is inferred. An override now waits 5 s for it. The case `slow_report` fails without that.
