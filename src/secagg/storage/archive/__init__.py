"""Copies of old versions' files in S3-compatible buckets; see `protocol/archive.py`."""
