# Which etcd releases to accept

**Problem.** The disposable etcd (an empty directory at each start, no fsync, joins as a voter) had run only with 3.4.23, while
`etcd_binary.py` accepts 3.4.22+, 3.5.6+ and 3.6. etcd's changelogs also list defects in accepted releases.

## Available builds

Debian trixie has 3.5.16, and forky and sid have 3.5.30; both were unpacked with `dpkg -x` and selected with `SECAGG_ETCD`. Debian
experimental has no `etcd-server`, and the newest conda-forge build on offer was 3.4.16. So 3.6 and 3.7 were not run.
A second look found conda-forge unchanged. This machine's registries include no Go module proxy, so etcd cannot be built here from its modules either.

## Runs

Each ran once, at a load average of about 100. No source change was needed.

| Run | 3.5.16 | 3.5.30 |
| --- | --- | --- |
| `secagg demo --replicas 3`: 8 versions match the float64 average | Passed | Passed |
| `test_etcd_store.py`, `test_store_contract.py`, `test_etcd_versions.py`, and cluster tests of joins (also from a snapshot, and with five replicas), rebuilds, revocations, `recover`, compaction, the quota and client certificates | 42 of 42 | 42 of 42 |
| A migration of stored data, different listen ports, `recover` beside a majority, a damaged record, two revocations of five | 4 of 5; see below | 5 of 5 |
| A script: replace 3.4.23 one replica at a time; a 3.4 joiner then waits and names both versions; rebuild on 3.4; rebuild with both releases. All values survive. | Passed | Passed |

The script is not in the suite, because CI has only one etcd.

**The failure does not depend on etcd's release.** `test_two_revoked_members_of_five_lose_their_votes_and_a_commit_still_needs_three`
timed out. Its first write has a version, and came 0.4 s after the start. The log shows that the leader then removed the survivor
replica-2 from the ledger, presumably because its core did not answer yet. Two of the four remaining members were revoked, so no entry
could be released, not even the one that adds replica-2 again. With 3.4.23, killing replica-2 before that write gave the same members,
the same warning and the same wait. With 3.5.16, the revocations passed 3 of 3 times when every core had answered before them.
The test lacks that precondition, and was not changed here.

## Checks against etcd's source

- Every flag that `build_etcd_command`, `membership.py` and `etcd_revocations.py` pass is defined in 3.4.22, 3.5.6, 3.6.0 and 3.6.18.
  3.6 still maps `--experimental-peer-skip-client-san-verification` to the TLS setting. It is the only flag that 3.7.5 lacks.
- 3.6.0 and 3.6.18 have all eight routes that we call. 3.6 moved to grpc-gateway v2, but sets `UseProtoNames` and omits default values,
  so `mod_revision`, `raft_term` and `peerURLs` keep their names. `MemberStatus` ignores the three new status fields.
- 3.6.18 parses the CRL as DER and compares only serial numbers, exits with code 0 when the server stops, and skips the
  membership check under `--strict-reconfig-check=false`. The supervisor relies on all three.

## Defects, from the changelogs; none was reproduced

| Defect (fixed in) | Effect on secagg |
| --- | --- |
| Stale read after a pause (3.4.42, 3.5.28, 3.6.9), or from a removed leader (3.5.36) | It applies; see the next table. |
| Defragmentation during a snapshot (3.4.38, 3.5.23, 3.6.5) | None. Nothing calls it, and the threshold for defragmentation at start is off by default. |
| `--force-new-cluster` (until 3.5.36, 3.6.17) | None. Neither `recover` nor the migration passes it. |
| `keys_only` from memory (3.7) | None. No request sets it. |
| CRL bypass (3.5.32, 3.6.13) | None. It needs `--listen-client-http-urls`. |
| The gateway's identity (3.5.38, 3.6.19) | None. etcd's user authentication is off. |

| Reader | Effect of a stale read |
| --- | --- |
| `read_tail`, older than the local ledger | `StoreDamageError`: the member rejoins, and a second one within 60 s forces a rebuild. `test_store_that_contradicts_the_ledger_is_detected_after_a_restart` covers the detection. |
| A claim of leadership, or `commit_tail` | The compare-and-swap fails or is repeated. At worst the leader steps down. |
| `_watch_quorum` | A superseded leader steps down one read later. It cannot commit meanwhile. |
| `/v1/vote` | A replica that is in no quorum can be counted as a voter once. |
| `/v1/audit` | A superseded leader whose ledger also lags omits its successor's commands from one reply. `rebuild.md` missed this one. |
| The migration | None. No client writes while it runs, and a leader answers only after it has committed in its own term. |

## Decision

The accepted releases stay, without a warning.

- **Require the releases without stale reads.** This refuses the packages of Debian 12 and 13, for a defect that loses no data.
- **Warn about them.** The default installation would warn at each start, with no remedy in its distribution.
- **Confirm the leader with a write before each audit page.** This would close the omission, at one etcd commit for each page.
  Not built: the defect was not reproduced, and the next request is complete. It is a known issue.
- **Refuse 3.6.** Earlier releases accepted it, and the source shows no incompatibility.
- **Accept 3.7.** It needs only `--peer-skip-client-san-verification`, which exists from 3.6.0. It stays refused until a build has run.
