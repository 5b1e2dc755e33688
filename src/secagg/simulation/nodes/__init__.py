"""Coordinator nodes as local processes that can be killed, paused and partitioned."""
