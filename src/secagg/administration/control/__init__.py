"""The authority's commands to a running cluster, and the checks that precede them."""
