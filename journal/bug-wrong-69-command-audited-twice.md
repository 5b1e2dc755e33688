# WRONG-69: the audit log listed a command twice, or omitted the newest

- **Found by:** A known issue, reproduced by an independent test of the operator's tools.
- **Symptom:** After a lost reply, `audit` had two records of one command. The copy could also undo another operator's later command. After a
  leader's pause on Debian 12's etcd, the newest records could be missing.
- **Cause:** The client repeated the command with a new token, and nothing identified it. The leader checked its term only with etcd, whose read can
  be stale.
- **Fix:** Each command has a random ID, which its commit stores as an empty ledger record. Any leader answers a known ID with success. The audit log
  uses [the read path](decision-current-reads.md), which confirms the term with a majority of the ledgers.
- **Cost:** One more key in the ledger's index for each command.
- **Test:** `test_command_whose_reply_is_lost_takes_effect_once`, `test_deposed_leader_confirms_nothing_even_if_its_store_serves_stale_reads`. The
  stale read is simulated; it was not run on that etcd.
