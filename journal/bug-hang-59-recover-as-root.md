# HANG-59: Recover as root

Open, with no fix and no test yet. Found by a model's reading of the replica's supervisor and disk guard.

`recover` or `restore`, run as root, can leave files that the service user cannot open.
