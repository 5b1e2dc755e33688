"""The ledger: immutable entry files that hold the cluster state and every permanent record.

Each commit is one entry. An entry holds the whole state of one job, and names the entries with the
other jobs' states. Only the newest states are needed, so an entry without records is deleted once a
released successor no longer names it. The entries with records stay, and each names the previous
one by digest. These links form the chain.

etcd only orders the entries of one generation, and its files are never read again.
"""
