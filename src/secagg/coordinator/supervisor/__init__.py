"""A node's first process, which starts the others and serves the monitoring port."""
