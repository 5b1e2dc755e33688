"""Many sites in one process, and their shaped links."""
