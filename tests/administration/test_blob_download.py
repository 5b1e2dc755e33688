"""The errors with which a download gives up."""

import asyncio

import pytest

from secagg.administration.progress import ignore_progress
from secagg.administration.queries.download import BlobDownload
from secagg.administration.queries.failover import (
    ArchiveOutageError,
    MissingFileError,
    combine_errors,
)
from secagg.errors import UnavailableError
from secagg.protocol.messages import Endpoint
from secagg.protocol.wire import create_blob_ref
from secagg.transport.client import ArchiveUnavailableError
from secagg.transport.errors import ErrorCode, RequestError


class FailingRebuildClient:
    """Every probe finds the replica rebuilding the model, and every rebuild then fails."""

    async def request(self, *arguments, **options):
        raise RequestError(ErrorCode.BUSY, "rebuilding")

    def open_response(self, *arguments, **options):
        raise RequestError(ErrorCode.NOT_FOUND, "no reachable replica has the model")


def test_slow_rebuild_of_a_lost_model_ends_as_a_missing_file():
    """`backup` continues with the other versions only after this error."""
    blob, endpoints = create_blob_ref(1, b"model"), [Endpoint("replica-1", "127.0.0.1", 1)]
    download = BlobDownload(FailingRebuildClient(), "/model", blob, None, ignore_progress)

    with pytest.raises(MissingFileError):
        asyncio.run(download.run(endpoints, 1.0))


@pytest.mark.parametrize(
    "cause",
    [
        ArchiveUnavailableError("no destination"),
        RequestError(ErrorCode.BUSY, "version 1 is archived, and the node is loading it"),
    ],
    ids=["refusing", "hung"],
)
def test_archive_outage_is_not_reported_as_a_lost_majority_or_a_missing_file(cause):
    error = combine_errors([UnavailableError("refused"), cause])

    assert type(error) is ArchiveOutageError
    assert "secagg archive status" in str(error)
    assert "majority" not in str(error)
