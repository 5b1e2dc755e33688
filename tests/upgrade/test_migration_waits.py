"""The reason that a waiting migration gives."""

import asyncio
from unittest import mock

import msgspec
import pytest

from secagg.cluster.migration.replicated import ReplicatedMigration
from tests.upgrade.released import extract_archive


@pytest.mark.parametrize("failure", ["", "no space left on device"])
def test_only_a_store_without_another_cause_counts_as_damaged(tmp_path, failure):
    async def describe_wait():
        node = extract_archive(tmp_path, 3, 3).node_directories[0]
        migration = ReplicatedMigration(node, mock.Mock())
        report = msgspec.structs.replace(migration._report, environment_failure=failure)
        migration._survey_peers = mock.AsyncMock(return_value=({"replica-2": report}, {}))
        try:
            return await migration._describe_missing_quorum(["replica-1", "replica-2"])
        finally:
            await migration.aclose()

    reason = asyncio.run(describe_wait())

    assert ("secagg restore" in reason) == (not failure)
    assert (f"replica-2: {failure}" in reason) == bool(failure)
