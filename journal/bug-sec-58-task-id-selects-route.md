# SEC-58: A task ID reached the leader's node-only routes

- **Found by:** An independent test of access control, run by a model.
- **How it showed:** `POST /v1/tasks/..%2Fcommands%3Foperator=bob&key=0%23/cancel` ran alice's command under bob's name. A site got 200 from `/v1/vote` in the same way.
- **Cause:** The worker forwarded the decoded `request.path` with the node's certificate, and the client parsed it again as a URL.
- **Fix:** Each forwarding handler builds its path and query from parsed values. The sender comes only from the certificate. No forwarding function takes a client's path any more.
  `coordinator/worker/permissions.py` gives each route its roles, by the matched route and not by the path's spelling, and refuses a route without a row.
- **Cost:** One dictionary lookup a request.
- **Test:** `tests/integration/test_permissions.py` sends every route with both roles, compares the table with the served routes, and repeats the forged paths.
