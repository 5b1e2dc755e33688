# LOSS-87: the documented withdrawal of a recovery removed the only ledger

**Found by** an independent test of the operator's tools.

**Symptom.** After `recover --version 3` on a single replica, the manual said to move `data/ledger` away. No command then returned to version 6, although the moved ledger held it.

**Cause.** The instruction relied on a peer's copy, and `recover` never undid a discard.

**Fix.** The manual has one procedure that undoes a recovery, used or not, and removes nothing ([LOSS-88](bug-loss-88-forks-do-not-return.md)). A `--version` beyond the current history also selects the discarded one that has it,
so a ledger that was moved away can be offered.

**Cost.** The return is a recovery itself, so it needs `authority sync` and `resume`.

**Tests.** `tests/administration/test_discarded_histories.py`.
