# PROM-63: `status` does not show why a replica on another machine waits

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** Two replicas waited for a third's successor, and `status` listed all as unreachable. The procedure for a quorum loss waited for that reason.
- **Cause:** `status` reads `supervisor.json` only from local directories, and a waiting replica does not open its site port.
- **Change:** The procedure and `recover`'s refusal name the replica's log, so the step can be followed.
- **Not built:** The supervisor port accepts only nodes, and operators do not know it. A listener on the site port would change how every site and
  peer detects a replica that does not serve, which needs a run of the whole fault matrix.

## The remainder (fixed)

A replica that waits for a quorum has since run its workers, which answer. None ran for a waiting single replica, a discarded history or a migration.
The supervisor now opens the site port itself once its children have been stopped for 3 s, and closes it when they start. It answers only operators,
because it has no roster to refuse a revoked site. A site sees a closed connection, as before. Tests: `tests/integration/test_unserved_histories.py`.
