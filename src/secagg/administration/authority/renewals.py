"""The signed list of certificates that the cluster stores for the authority.

It has the newest renewal of each holder under `format_holder`, which nodes deliver. It also has
each certificate of a node or an operator under a name with the serial number, from which a
restored authority learns the keys that it issued after its backup.
"""

import contextlib
from collections.abc import Iterable

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from secagg.errors import ProtocolError
from secagg.identity.certificates import parse_subject
from secagg.identity.renewal import rank_certificate, sign_renewal, verify_renewal
from secagg.protocol.credentials import Renewals, format_holder, verify_renewals
from secagg.protocol.membership import Roster
from secagg.protocol.operations import MAX_DOCUMENT_BYTES
from secagg.protocol.wire import BlobRef
from secagg.storage.blobs import BlobStore
from secagg.storage.history import read_intact_blob

_SITE_PREFIX = format_holder("site", "")
_ENTRY_OVERHEAD_BYTES = 5


def register_certificates(
    signing_key: Ed25519PrivateKey, renewals: Renewals, certificates: Iterable[x509.Certificate]
) -> Renewals:
    registered = {
        f"{format_holder(*parse_subject(item.subject))}/{item.serial_number:x}": sign_renewal(
            signing_key, item
        )
        for item in certificates
    }
    return registered | renewals


def trim_renewals(renewals: Renewals) -> Renewals:
    """Omit the sites that were renewed first, until one command can carry the list."""
    sizes = {name: len(name) + len(item) + _ENTRY_OVERHEAD_BYTES for name, item in renewals.items()}
    excess_bytes, kept = sum(sizes.values()) - MAX_DOCUMENT_BYTES, Renewals()
    for name, item in renewals.items():
        if excess_bytes > 0 and name.startswith(_SITE_PREFIX):
            excess_bytes -= sizes[name]
        else:
            kept[name] = item
    return kept


def list_node_and_operator_certificates(
    authority_key: bytes, renewals: Renewals
) -> list[x509.Certificate]:
    return [
        verify_renewal(authority_key, signed_renewal)
        for name, signed_renewal in renewals.items()
        if not name.startswith(_SITE_PREFIX)
    ]


def select_latest_renewals(
    authority_key: bytes, signed_renewals: bytes | None, store: BlobStore
) -> bytes | None:
    """Return `signed_renewals`, or a list in `store` that records more certificates.

    No node or operator ever leaves the list, so the one with most of them has all their keys.
    """

    def count_entries(data: bytes) -> tuple[int, int]:
        names = verify_renewals(authority_key, data)
        return sum(not name.startswith(_SITE_PREFIX) for name in names), len(names)

    latest_count = count_entries(signed_renewals) if signed_renewals else (0, 0)
    for digest in store.list_digests(0):
        if data := read_intact_blob(store, BlobRef(0, digest, 0)):
            with contextlib.suppress(ProtocolError):  # Attempt 0 also holds rosters and models.
                if (count := count_entries(data)) > latest_count:
                    signed_renewals, latest_count = data, count
    return signed_renewals


def merge_renewals(
    authority_key: bytes, roster: Roster, first: Renewals, second: Renewals
) -> Renewals:
    """Keep each holder's better certificate, and that of `first` if neither is."""
    enrolled_keys = {entry.identity_key for entry in roster.sites}

    def select_renewal(*signed_renewals: bytes) -> bytes:
        certificates = {item: verify_renewal(authority_key, item) for item in signed_renewals}
        first_key, second_key = (item.public_key() for item in certificates.values())

        def rank_renewal(signed_renewal: bytes) -> tuple[object, ...]:
            certificate = certificates[signed_renewal]
            if first_key == second_key:
                return rank_certificate(certificate)
            key = certificate.public_key()
            raw_key = key.public_bytes_raw() if isinstance(key, Ed25519PublicKey) else None
            return raw_key in enrolled_keys, certificate.not_valid_before_utc

        return max(signed_renewals, key=rank_renewal)

    merged = dict(second)
    for name, signed_renewal in first.items():  # `trim_renewals` keeps the last entries.
        other = merged.pop(name, signed_renewal)
        merged[name] = other if other == signed_renewal else select_renewal(signed_renewal, other)
    return merged
