"""What a replica's supervisor and its core agree on."""

START_ENTRY_VARIABLE = "SECAGG_START_ENTRY"
"""The environment variable that names the start entry of the generation in which a node runs.

Without it, a replica of a replicated cluster only serves what its ledger has released. It then
uses no etcd, acknowledges no entry, writes no ledger file and links to no other node. A single
replica and an aggregator ignore it.
"""

STORE_DAMAGE_EXIT_CODE = 3
"""The core has found its etcd member's record corrupt, or older than its own ledger."""

TAIL_KEY = "secagg/tail"
"""The only application key in etcd. Its value is the encoding of the newest committed entry."""
