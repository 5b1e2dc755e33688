"""Durable state: the consensus store and immutable blobs."""
