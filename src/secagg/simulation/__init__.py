"""Scenario runs against a real cluster, and the checker of promises P1 to P6."""
