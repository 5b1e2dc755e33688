"""Detection of records that are corrupt in, or missing from, the local member's database file."""

import asyncio
import base64
import contextlib
import logging
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass

from secagg.cluster.admission import DiskCondition, Report, get_quorum_size, list_verified_peers
from secagg.concurrency import retry_until_available
from secagg.errors import UnavailableError
from secagg.storage.etcd_gateway import EtcdGateway, Reply
from secagg.storage.etcd_store import CorruptRecordError, decode_records
from secagg.storage.store import Store

logger = logging.getLogger(__name__)

BATCH_SIZE = 512
BATCH_INTERVAL_SECONDS = 0.2
RETRY_INTERVAL_SECONDS = 1.0
PASS_INTERVAL_SECONDS = 600.0
_PEER_TIMEOUT_SECONDS = 5.0
_END_KEY = chr(0x10FFFF)

_KeyList = list[tuple[bytes, int]]
"""Each key with its `mod_revision`."""


@dataclass(frozen=True)
class Damage:
    reason: str
    intact_names: Collection[str]
    """The peers whose database does not have this damage."""


def _decode_keys(reply: Reply) -> _KeyList:
    pairs = reply.get("kvs", ())
    return [(base64.b64decode(p.get("key", "")), int(p.get("mod_revision", 0))) for p in pairs]


class Scrub:
    def __init__(
        self,
        name: str,
        store: Store,
        gateways: Mapping[str, EtcdGateway],
        get_reports: Callable[[], Mapping[str, Report]],
    ) -> None:
        self._name, self._store = name, store
        self._gateways, self._get_reports = gateways, get_reports
        self._witness_count = 0
        """The fewest peers that a batch of the last pass was to be compared with."""

    async def wait_for_next_pass(self) -> None:
        """Return early if the last pass had too few peers for a comparison, and more have come."""
        quorum_size = get_quorum_size(len(self._gateways))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PASS_INTERVAL_SECONDS):
                while self._witness_count >= min(quorum_size, len(self._list_witnesses())):
                    await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    async def find_damage(self) -> Damage | None:
        """Read all local records once. Return the first damage that a peer could repair."""
        return await retry_until_available(
            self._verify_checksums, RETRY_INTERVAL_SECONDS
        ) or await retry_until_available(self._compare_keys, RETRY_INTERVAL_SECONDS)

    async def _verify_checksums(self) -> Damage | None:
        start = ""
        while True:
            try:
                records = await self._store.list_range(
                    start, _END_KEY, limit=BATCH_SIZE, linearizable=False
                )
            except CorruptRecordError as error:
                if intact_copies := await self._read_peer_copies(error.encoded_key):
                    return Damage(str(error), intact_copies.keys())
                logger.error("%s, and no reachable replica has an intact copy", error)
                key = error.key
                if key < start:  # The key itself is corrupt.
                    return None
            else:
                if len(records) < BATCH_SIZE:
                    return None
                key = records[-1].key
            start = key + "\0"
            await asyncio.sleep(BATCH_INTERVAL_SECONDS)

    async def _read_peer_copies(self, encoded_key: bytes) -> dict[str, bool]:
        """Return whether the record exists, for each peer that has no corrupt copy of it."""
        copies = {}
        for name in self._gateways.keys() - {self._name}:
            with contextlib.suppress(UnavailableError):
                reply = await self._gateways[name].call_method(
                    "kv/range", {"key": encoded_key}, _PEER_TIMEOUT_SECONDS
                )
                copies[name] = bool(decode_records(reply))
        return copies

    async def _compare_keys(self) -> Damage | None:
        """Compare the keys and their revisions, which no checksum covers, with the peers'."""
        start, self._witness_count = b"\0", len(self._gateways)
        while True:
            request = {"key": start, "range_end": b"\0", "limit": BATCH_SIZE, "keys_only": True}
            reply = await self._gateways[self._name].call_method("kv/range", request)
            request["revision"] = reply["header"]["revision"]
            names = self._list_witnesses()
            self._witness_count = min(self._witness_count, len(names))
            lists = await asyncio.gather(*(self._list_peer_keys(name, request) for name in names))
            peer_keys = {n: keys for n, keys in zip(names, lists, strict=True) if keys is not None}
            own_keys = _decode_keys(reply)
            if damage := await self._find_difference(own_keys, peer_keys):
                return damage
            if not reply.get("more") or own_keys[-1][0] < start:
                return None
            start = own_keys[-1][0] + b"\0"
            await asyncio.sleep(BATCH_INTERVAL_SECONDS)

    def _list_witnesses(self) -> list[str]:
        """An unchecked copy would give the damage of its source a second vote."""
        reports = self._get_reports()
        return [
            name
            for name in sorted(list_verified_peers(self._name, len(self._gateways), reports))
            if reports[name].condition is DiskCondition.PRESENT
            and not reports[name].state.is_unchecked_copy
        ]

    async def _list_peer_keys(self, name: str, request: Mapping[str, object]) -> _KeyList | None:
        """Return None if the peer does not answer."""
        try:
            gateway = self._gateways[name]
            return _decode_keys(
                await gateway.call_method("kv/range", request, _PEER_TIMEOUT_SECONDS)
            )
        except UnavailableError as error:
            # The read is linearizable, so only a corrupt revision can be in the future.
            return [] if "future revision" in str(error) else None

    async def _find_difference(
        self, own_keys: _KeyList, peer_keys: Mapping[str, _KeyList]
    ) -> Damage | None:
        is_copy = self._get_reports()[self._name].state.is_unchecked_copy
        for name, keys in peer_keys.items():
            if not (differences := set(keys) ^ set(own_keys)):
                continue
            agreeing_names = [peer for peer in peer_keys if peer_keys[peer] == keys]
            if len(agreeing_names) >= get_quorum_size(len(self._gateways)):
                reason = f"the record of key={min(differences)[0]!r} differs from a majority's"
                return Damage(reason, agreeing_names)
            missing_keys = [
                key
                for key in dict(keys).keys() - dict(own_keys).keys()
                if is_copy and (len(own_keys) < BATCH_SIZE or key < own_keys[-1][0])
            ]
            for key in missing_keys:
                if (await self._read_peer_copies(key)).get(name):
                    return Damage(f"the copied database lacks key={key!r}", agreeing_names)
        return None
