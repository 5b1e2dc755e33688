# PROM-63: `status` does not show why a replica on another machine waits (open)

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** Two replicas waited for a third's successor, and `status` listed all as unreachable. The procedure for a quorum loss waited for that reason.
- **Cause:** `status` reads `supervisor.json` only from local directories, and a waiting replica does not open its site port.
- **Change:** The procedure and `recover`'s refusal name the replica's log, so the step can be followed.
- **Not built:** The supervisor port accepts only nodes, and operators do not know it. A listener on the site port would change how every site and
  peer detects a replica that does not serve, which needs a run of the whole fault matrix.
- **Test:** `test_status_shows_why_a_remote_replica_waits` is expected to fail.
