"""Tasks: secure sums that publish a result and its site set, and no version.

A task uses a round's keys, shares, committee and survivor certificate. It has no reports and no
plan, because every value has a fixed slot. `leader.py` describes its steps.
"""
