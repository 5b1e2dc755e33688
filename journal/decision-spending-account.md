# One account of privacy spending in the leader

**Problem.** Spending was counted in the ledger and at each site, and nothing compared the two. A restore lowered the first (WRONG-56), and a new directory the
second (SEC-63). The leader also drew sites from a count that each job cached, which cost attempts.

## Design

`SpendingAccount` holds one rho for each roster index, for all jobs and tasks of a term. A new leader builds it from the ledger's records before any driver starts.

1. **Charge before the request.** The driver calls `charge_attempt` with no `await` between the check and the charge, and commits the record with the upload
   phase. A task commits it before its first `PartRequest`. If any site lacks the budget, nobody is charged: a round plans again without that site, and a task
   aborts the attempt. So two jobs cannot both take a site's last upload. A failed commit ends the term, and with it the account.
2. **Own counts only raise it.** A `Report.spent_rho` above the account replaces the value at once, and is committed within 0.5 s as a record with `own_rhos`.
   The ledger is charged first, so this happens only after records were lost. A site can raise only its own value, and gets at most 8 such records in a term.
3. **Records are ordered** by `(epoch, record_index)`, which also forms their key. A charge adds, and an own count takes the maximum. Records of format 4 come first.

No message between a site and a node has changed.

## Options

These were compared by reasoning, and only the last was built.

| Option | Verdict |
| --- | --- |
| The totals in the state record | 8 bytes for each of 24,000 sites in every entry, of a limit of 512 KiB. |
| The maximum only in the leader's memory and its status | An election with the site absent forgets it, and a new key then resets it. |
| An own count as an increment | A later restore can bring back the records that it replaced, which then count twice. |
| Keys by attempt number, as in format 4 | A restore keeps the disk's records, and two histories can use one attempt number. The conflict would end every term. |
| Sites adopt the ledger's count | It would survive the loss of both, one after the other. But a dishonest coordinator could end a site's budget for good with one message. |
| The authority signs the spending with a new key | It learns the value from the coordinator, and a copied directory needs no approval. |
| **Ordered records of charges and lower bounds** | Chosen. |

## Limits

- If a site's directory and the ledger's records are both lost, or a restore loses the attempts of two copies of a directory, the greater count is too low.
- If the authority is restored too and an index then goes to another site, that site inherits the retained records. That errs toward less budget.
- A site that reports a false, large count loses its own budget for good.
