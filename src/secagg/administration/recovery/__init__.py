"""`recover` and `restore`, which continue a cluster from one stopped replica."""
