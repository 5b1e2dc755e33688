# HANG-16: sites stayed on a node that accepted no new connection

**Found by.** An independent test of the clients' record, run by a model.

**How it showed.** Heartbeats passed, every transfer timed out, and attempts aborted.

**Cause.** A site moved only after four failures in quick succession, and timeouts are far apart.

**Fix.** One handshake timeout, or two other timeouts of one request, make the site replace its session. It keeps the old one
until another node accepts, and ignores timeouts while heartbeats fail too, so an overload drops no session. It does not return
for eight rounds, unless the node is announced anew.

**Test.** `tests/deterministic/test_half_connected_nodes.py` and `tests/site/test_node_selection.py`.

**Cost.** A handshake gets two liveness timeouts (10 to 30 s) instead of up to 120 s. Each return to a node that is still faulty
costs the timeouts again.
