"""Measure the time from a round's last upload until a site has verified the new version.

Usage, in the root of the checkout to measure: PYTHONPATH=. python THIS_FILE DIRECTORY REPLICA_COUNT

The model has two parameters, so the time consists of commits and round trips.
"""

import statistics
import sys
import tempfile
import time
from pathlib import Path

from secagg.site.observer import SiteObserver
from tests.integration.deployment import Deployment

VERSION_COUNT = 40


class Timer(SiteObserver):
    """All sites share one instance."""

    def __init__(self):
        self.milliseconds = {}
        self._uploaded_at = None

    def on_upload_received(self, run, upload_digest, node_name):
        self._uploaded_at = time.perf_counter()

    def on_version_verified(self, manifest, manifest_digest):
        if self._uploaded_at is not None:
            seconds = time.perf_counter() - self._uploaded_at
            self.milliseconds.setdefault(manifest.version, 1000 * seconds)


def main():
    timer = Timer()
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as name:
        options = {"replica_count": int(sys.argv[2]), "max_versions": VERSION_COUNT}
        with Deployment(Path(name, "federation"), **options) as deployment:
            for site_id in deployment.site_ids:
                deployment.start_site_thread(site_id, observer=timer)
            deployment.start_training()
            while VERSION_COUNT not in timer.milliseconds:
                time.sleep(0.1)
    deciles = statistics.quantiles(timer.milliseconds.values(), n=10)
    print(f"median {deciles[4]:.0f} ms, p10 {deciles[0]:.0f} ms, p90 {deciles[8]:.0f} ms")


if __name__ == "__main__":
    main()
