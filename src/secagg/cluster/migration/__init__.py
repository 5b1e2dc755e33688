"""Converts the store of a release before the ledger, which is etcd or SQLite, into a ledger.

The records are read from a copy, through a real etcd or through sqlite3, and the original files are
kept. Nothing is repaired: a record that is intact in no copy refuses the migration, because the
previous release can still run on the unchanged directory and correct it.
"""
