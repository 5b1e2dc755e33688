"""Refusals with a stable code. The body of an HTTP error is `{"code": ..., "message": ...}`."""

from enum import StrEnum

import msgspec

from secagg.errors import SecaggError, UnavailableError


class ErrorCode(StrEnum):
    BAD_REQUEST = "bad_request"
    FORBIDDEN = "forbidden"
    NOT_FOUND = "not_found"
    UPLOAD_CLOSED = "upload_closed"
    WRONG_OFFSET = "wrong_offset"
    TOO_LARGE = "too_large"
    BUSY = "busy"
    REDIRECT = "redirect"
    NO_SPACE = "no_space"
    UNAVAILABLE = "unavailable"
    ARCHIVE_UNAVAILABLE = "archive_unavailable"


HTTP_STATUS_BY_CODE = {
    ErrorCode.BAD_REQUEST: 400,
    ErrorCode.FORBIDDEN: 403,
    ErrorCode.NOT_FOUND: 404,
    ErrorCode.UPLOAD_CLOSED: 410,
    ErrorCode.WRONG_OFFSET: 409,
    ErrorCode.TOO_LARGE: 413,
    ErrorCode.REDIRECT: 421,
    ErrorCode.BUSY: 429,
    ErrorCode.UNAVAILABLE: 503,
    ErrorCode.ARCHIVE_UNAVAILABLE: 503,
    ErrorCode.NO_SPACE: 507,
}


ARCHIVE_LOAD_MESSAGE = "is archived, and the node is loading it"
"""Ends the message of a BUSY reply for which the node awaits a bucket."""


class ErrorBody(msgspec.Struct, omit_defaults=True):
    code: ErrorCode
    message: str
    signed_revocation: bytes = b""
    node: str = ""
    """The target of a redirect."""


class RequestTimeoutError(UnavailableError):
    """A request made no progress for as long as its timeout."""


class ConnectTimeoutError(RequestTimeoutError):
    """The TCP or TLS handshake of a request did not complete."""


class RequestError(SecaggError):
    """The node understood the request and refused it."""

    def __init__(self, code: ErrorCode, message: str, signed_revocation: bytes = b"") -> None:
        super().__init__(message)
        self.code, self.message = code, message
        self.signed_revocation = signed_revocation
        """The revocation that covers the client's certificate by its time of issue, if any."""


class RedirectError(RequestError):
    """The site should repeat the request of its transfer at another node."""

    def __init__(self, node_name: str) -> None:
        super().__init__(ErrorCode.REDIRECT, f"{node_name} would finish this transfer first")
        self.node_name = node_name
