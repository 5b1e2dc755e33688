# HANG-66: Diverged versions' sets stopped training after a revert

[SEC-41](bug-sec-41-diverged-set-demotes-true-one.md) has the same finder, cause, fix, test and cost.
