"""Base exceptions. No message may contain a key, a seed, a share or an update."""


class SecaggError(Exception):
    """An expected failure. The message names the cause and, where one exists, the remedy."""


class ConfigurationError(SecaggError):
    """A setting, file or argument supplied by the local user is invalid."""


class ProtocolError(SecaggError):
    """A peer sent a message that is malformed or violates the protocol."""


class FormatVersionError(ProtocolError):
    """A peer runs a release with another wire format."""


class UnavailableError(SecaggError):
    """A peer or the store did not answer. The outcome is unknown and a retry may succeed."""


class NoQuorumWarning(UserWarning):
    """No quorum has confirmed an answer, so it may be out of date or of a discarded history."""
