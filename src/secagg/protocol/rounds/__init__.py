"""The coordinator's state record and the state machine of a round."""
