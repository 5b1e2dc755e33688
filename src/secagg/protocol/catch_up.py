"""A catch-up delta rebuilds a recent version from one that is several versions older."""

from secagg.protocol.wire import BlobRef, Digest, Document

MAX_CATCH_UP_GAP = 10
"""With a quarter of the sites in each sample, 6% of them are further behind."""


class CatchUp(Document, frozen=True):
    """The answer to `GET /v1/catch-ups/BASE/VERSION`. No manifest names it."""

    base_digest: Digest
    """Of the model to which `delta` applies."""
    delta: BlobRef


def get_catch_up_path(base_version: int, version: int) -> str:
    return f"/v1/catch-ups/{base_version}/{version}"
