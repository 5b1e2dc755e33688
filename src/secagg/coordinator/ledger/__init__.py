"""The ledger in a running replica: its local copy, its replication and its write order."""
