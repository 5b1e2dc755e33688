# PROM-22: a collapsed link, a failing organization and filtered tracebacks

**Found by.** A review of the journal and the history, by a model.

**How it showed.** After an uplink fell to 0.2 Mbit/s, every 20 s round lasted until its upload deadline (14.2 s in the
simulation; with 60 and 600 s rounds, only the first was longer). An organization whose trainers always failed left the verdict
`healthy`. A log filter hid two tracebacks, and a third one failed a fault test once.

**Cause.** The round ended before the second chunk of the upload, so the site never measured the new rate. Nothing counted
exclusions across versions. If uvloop is cancelled just after it has started a TLS handshake, the protocol outlives its transport;
and nothing awaits the task in which aiohttp writes a body.

**Fix.** A replaced transfer that is cancelled lowers the rate to its upper bound, and a first download that would miss the window
is replaced once. The leader warns with `organization_left_out` after three versions. A cancelled handshake is ended by shutting
down its socket, the writer task handles its error, and the filter is deleted. aiohttp and pyOpenSSL are bounded by their tested
minor versions, because private names are used.

**Test.** `tests/deterministic/test_slow_links.py`, `tests/site/test_first_download.py`,
`tests/deterministic/test_failing_organizations.py`, `tests/transport/test_event_loop.py` and
`tests/transport/test_closed_bodies.py`.

**Cost.** The round in which a link collapses can still reach its upload deadline if that is under about 30 s. The warning returns
three versions after a change of leader. Each handshake has one more task.
