"""The bisection that locates a lost file waits for lagging replicas only once."""

import asyncio
from collections import Counter

from secagg.administration.backups.directory import Backup
from secagg.administration.queries.client import ClusterClient, iterate_available_evidence
from secagg.protocol.wire import encode
from secagg.transport.errors import ErrorCode, RequestError
from tests.upgrade.released import extract_archive


def test_bisection_repeats_no_request_that_every_replica_has_refused(tmp_path, monkeypatch):
    client = ClusterClient(extract_archive(tmp_path, 1).path, timeout_seconds=1)
    backup, request_counts = Backup(tmp_path / "backup"), Counter()
    items = backup.read_manifest_files(backup.read_index())[:9]

    async def get_body(endpoint, path, params):
        versions = range(params["start"], params["start"] + params["limit"])
        request_counts[versions] += 1
        if 3 in versions:
            raise RequestError(ErrorCode.NOT_FOUND, "no replica has the file")
        return encode([backup.read_blob(items[version].manifest.evidence) for version in versions])

    async def list_versions():
        return [
            item.manifest.version async for item, _ in iterate_available_evidence(client, items)
        ]

    monkeypatch.setattr(client, "_get_body", get_body)

    assert asyncio.run(list_versions()) == [1, 2, 4, 5, 6, 7, 8]
    del request_counts[range(1, 9)]
    assert set(request_counts.values()) == {1}
