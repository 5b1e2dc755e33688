"""Distributed differential privacy, which a job's signed policy or a task can turn on.

Each site clips its update, rounds it to integers and adds discrete Gaussian noise before it masks
them. This is the mechanism of Kairouz, Liu and Steinke (arXiv 2102.06387). It is off by default,
because a version is then no longer the exact average. Turn it on if the members need a bound on
what many rounds reveal; `journal/differential-privacy.md` has its cost.
"""
