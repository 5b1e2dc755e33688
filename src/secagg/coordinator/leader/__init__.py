"""The part of a replica's core that takes the lead, runs the round and publishes."""
