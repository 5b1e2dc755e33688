"""The self-test of `secagg site check`."""
