"""Keeps a running site's certificate and revocations current, and warns before the expiry."""

import logging
import math
from typing import NoReturn

from secagg.concurrency import get_monotonic_time
from secagg.configuration import ClientDirectory
from secagg.errors import ConfigurationError
from secagg.identity.certificates import get_expiry
from secagg.identity.renewal import (
    apply_credentials,
    describe_expiry,
    is_expiring,
    select_renewal_remedy,
)
from secagg.protocol.messages import Credentials
from secagg.site.network.connection import Connection

logger = logging.getLogger(__name__)

_CHECK_INTERVAL_SECONDS = 600.0
_WARNING_INTERVAL_SECONDS = 86_400.0


class CredentialUpdater:
    def __init__(self, directory: ClientDirectory, connection: Connection) -> None:
        self._directory, self._connection = directory, connection
        self._applied = Credentials()
        self._warned_at = -math.inf
        self.expires_at: int | None = None
        """See `Report.certificate_expires_at`."""

    async def run(self) -> NoReturn:
        connection = self._connection
        while True:
            self._check_expiry()
            await connection.changed.wait_until(
                lambda: connection.credentials != self._applied, _CHECK_INTERVAL_SECONDS
            )
            self._applied = connection.credentials  # After a timeout, this retries a failed write.
            await apply_credentials(self._directory, self._applied)

    def _check_expiry(self) -> None:
        try:
            expiry = get_expiry(self._directory)
        except ConfigurationError:
            return  # `CertificateWatcher` reports it.
        self.expires_at = int(expiry.timestamp()) if is_expiring(expiry) else None
        now = get_monotonic_time()
        if self.expires_at is not None and now >= self._warned_at + _WARNING_INTERVAL_SECONDS:
            self._warned_at = now
            logger.warning(
                "this site's certificate %s; %s",
                describe_expiry(expiry),
                select_renewal_remedy(expiry),
            )
