"""A site's part in tasks: the secure sums that publish a result instead of a version."""
