"""The authority's keys and record, and the decisions that it signs. Nothing here uses a network."""
