# LOSS-43: Snapshot repeats override

Open, with no fix and no test yet. Found by a model's reading of the replica's supervisor and disk guard.

A disk snapshot taken just after `recover`, and restored before all peers have rejoined, can repeat the override and lose versions.
