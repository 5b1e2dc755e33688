"""The verifying client of a cluster's read and operator API."""
