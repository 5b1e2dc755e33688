"""A core process: the node's running sum and the upkeep of its blobs."""
