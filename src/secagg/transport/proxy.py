"""Proxy selection. A proxy URL may hold a password, so no message contains one."""

import contextlib
import ipaddress
import os
import ssl
import urllib.parse
import urllib.request
from functools import cached_property

import aiohttp
from yarl import URL

from secagg.connection_pool import LifoConnector
from secagg.errors import ConfigurationError
from secagg.protocol.messages import Endpoint

_LOOPBACK_NETWORKS = ("127.0.0.0/8", "::1")


def parse_proxy_url(text: str) -> URL:
    """As in curl, a URL without a scheme names an HTTP proxy."""
    try:
        url = URL(text if "://" in text else f"http://{text}")
        # An unescaped "/", "?" or "#" in a password would turn the user name into the host.
        if url.scheme in ("http", "https") and url.host and str(url.relative()) in ("", "/"):
            # aiohttp sends credentials in Latin-1, which then gives the percent-decoded bytes.
            user, password = (
                part and urllib.parse.unquote(part, "latin-1")
                for part in (url.raw_user, url.raw_password)
            )
            return url.with_user(user).with_password(password)
    except ValueError:
        pass
    raise ConfigurationError(
        "the proxy URL is invalid: expected http://[USER:PASSWORD@]HOST:PORT or the same with "
        "https://, with special characters of USER and PASSWORD percent-encoded"
    )


def select_proxy(endpoint: Endpoint, proxy: str | None) -> URL | None:
    """Return `proxy`, or else HTTPS_PROXY unless the host is loopback or in NO_PROXY."""
    if not proxy and _has_proxy_variable() and not _is_exempt(endpoint):
        proxy = urllib.request.getproxies().get("https")
    return parse_proxy_url(proxy) if proxy else None


def _has_proxy_variable() -> bool:
    """Each of urllib's lookups decodes the whole environment, and every request selects a proxy."""
    return any(name.lower() == "https_proxy" for name in os.environ)


def _is_exempt(endpoint: Endpoint) -> bool:
    """urllib matches the names in NO_PROXY, but no networks. As in curl, no name is resolved."""
    host = endpoint.host
    if host == "localhost" or urllib.request.proxy_bypass(f"{host}:{endpoint.port}"):
        return True
    for entry in (*_LOOPBACK_NETWORKS, *urllib.request.getproxies().get("no", "").split(",")):
        with contextlib.suppress(ValueError):  # `host` or `entry` is a name.
            if ipaddress.ip_address(host) in ipaddress.ip_network(entry.strip(" []"), strict=False):
                return True
    return False


class ProxyConnector(LifoConnector):
    """Verifies an https:// proxy against the system's CAs, and shows it no client certificate.

    aiohttp uses the destination's TLS context for the proxy too, and has no option to change it.
    """

    _proxy_origins: frozenset[URL] = frozenset()

    @cached_property
    def _proxy_context(self) -> ssl.SSLContext:
        return ssl.create_default_context()

    async def _create_proxy_connection(  # type: ignore[no-untyped-def]
        self, req: aiohttp.ClientRequest, *arguments, **options
    ):
        if req.proxy is not None and req.proxy.scheme == "https":
            self._proxy_origins |= {req.proxy.origin()}
        return await super()._create_proxy_connection(req, *arguments, **options)

    def _get_ssl_context(self, req: aiohttp.ClientRequest) -> ssl.SSLContext | None:
        if self._proxy_origins and req.proxy is None and req.url.origin() in self._proxy_origins:
            return self._proxy_context
        return super()._get_ssl_context(req)
