"""Process supervision and etcd membership."""
