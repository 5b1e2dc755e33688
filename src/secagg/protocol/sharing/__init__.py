"""Run keys, their secret shares, and their recovery after a dropout."""
