"""A client of a node's monitoring port."""

import urllib.error
import urllib.request


def fetch_page(node, path):
    """Return the HTTP status and the body; the status is None while nothing listens."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://127.0.0.1:{node.config.monitoring.port}{path}") as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError:
        return None, ""
