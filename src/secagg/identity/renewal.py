"""Installation of the certificates that the cluster delivers, and the expiry warning."""

import asyncio
import logging
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from secagg.configuration import ClientDirectory, NodeDirectory
from secagg.errors import SecaggError
from secagg.identity.certificates import PUBLIC_FILE_MODE, encode_certificate, load_certificate
from secagg.identity.revocations import load_revocations
from secagg.protocol.membership import sign_bytes, verify_bytes
from secagg.protocol.messages import Credentials
from secagg.protocol.verdict import MAX_NAMED_SITE_COUNT, Problem, ProblemCode
from secagg.storage.files import write_durably

logger = logging.getLogger(__name__)

EXPIRY_WARNING_PERIOD = timedelta(days=30)
START_MARGIN = timedelta(hours=12)
"""A renewal is installed only once it has been valid for this long, for peers with a late clock."""
RENEWAL_REMEDY = "have the authority run `secagg authority renew --all`"


def has_expired(expiry: datetime) -> bool:
    return expiry < datetime.now(UTC)


def is_expiring(expiry: datetime) -> bool:
    return expiry - datetime.now(UTC) < EXPIRY_WARNING_PERIOD


def sign_renewal(authority_key: Ed25519PrivateKey, certificate: x509.Certificate) -> bytes:
    """A site does not hold the client CA, so it verifies this signature instead."""
    der = certificate.public_bytes(serialization.Encoding.DER)
    return sign_bytes(authority_key, "renewal", der)


def verify_renewal(authority_key: bytes, signed_renewal: bytes) -> x509.Certificate:
    return x509.load_der_x509_certificate(verify_bytes(authority_key, "renewal", signed_renewal))


def is_valid_now(certificate: x509.Certificate) -> bool:
    return certificate.not_valid_before_utc <= datetime.now(UTC) <= certificate.not_valid_after_utc


def rank_certificate(certificate: x509.Certificate) -> tuple[bool, datetime]:
    """Of two certificates for one key, the one of higher rank is to be used."""
    has_started = certificate.not_valid_before_utc + START_MARGIN <= datetime.now(UTC)
    return has_started and is_valid_now(certificate), certificate.not_valid_after_utc


def install_renewal(directory: ClientDirectory | NodeDirectory, signed_renewal: bytes) -> bool:
    """Return False for a certificate of another key, or one that is not valid yet or ends first."""
    renewed = verify_renewal(directory.config.authority_key, signed_renewal)
    current = load_certificate(directory.certificate_path)
    is_usable, _ = rank = rank_certificate(renewed)
    has_same_key = (renewed.subject, renewed.public_key()) == (
        current.subject,
        current.public_key(),
    )
    if not (has_same_key and is_usable and rank > rank_certificate(current)):
        return False
    write_durably(directory.certificate_path, encode_certificate(renewed), PUBLIC_FILE_MODE)
    logger.info("installed a renewed certificate, valid until %s", renewed.not_valid_after_utc)
    return True


async def apply_credentials(
    directory: ClientDirectory | NodeDirectory, credentials: Credentials
) -> None:
    """A failure is only logged, because the installed certificate still works."""
    try:
        await load_revocations(directory).add_entries(credentials.signed_revocations)
        if credentials.signed_renewal is not None:
            await asyncio.to_thread(install_renewal, directory, credentials.signed_renewal)
    except (OSError, SecaggError) as error:
        logger.error("cannot install the cluster's credentials in %s: %s", directory.path, error)


def describe_expiry(expiry: datetime) -> str:
    return f"{'expired' if has_expired(expiry) else 'ends'} on {expiry:%Y-%m-%d}"


def select_renewal_remedy(expiry: datetime) -> str:
    if has_expired(expiry):
        return (
            f"{RENEWAL_REMEDY}, and install the new file by hand, because the cluster refuses "
            "an expired certificate"
        )
    return RENEWAL_REMEDY


def list_certificate_problems(name: str, expiry: datetime) -> list[Problem]:
    cause = f"the certificate of {name} {describe_expiry(expiry)}"
    problem = Problem(ProblemCode.CERTIFICATE_EXPIRING, cause, select_renewal_remedy(expiry))
    return [problem] if is_expiring(expiry) else []


def list_expiry_problems(expiries: Sequence[tuple[int, str]]) -> list[Problem]:
    """`expiries` holds Unix seconds and a site ID for each certificate in its warning period."""
    if not expiries:
        return []
    earliest = sorted(expiries)[:MAX_NAMED_SITE_COUNT]
    first_expiry = datetime.fromtimestamp(earliest[0][0], UTC)
    problem = Problem(
        ProblemCode.CERTIFICATE_EXPIRING,
        f"the certificates of {len(expiries)} site(s) end within 30 days, first that of "
        f"{earliest[0][1]} on {first_expiry:%Y-%m-%d}",
        select_renewal_remedy(first_expiry),
        site_ids=tuple(site_id for _, site_id in earliest),
        site_count=len(expiries),
    )
    return [problem]
