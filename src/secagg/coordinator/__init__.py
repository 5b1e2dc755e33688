"""The coordinator role: replicas and aggregators."""
