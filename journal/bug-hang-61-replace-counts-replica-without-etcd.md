# HANG-61: `replace` counted a replica whose etcd was down

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** One replica's disk was full and its etcd could not start. `coordinator replace` of a second one succeeded and
  ended the quorum.
- **Cause:** The check counted the leader's links, but a replica's core and workers outlive its etcd member.
- **Fix:** Each remaining replica must answer `GET /v1/vote`, a linearizable read from its own member. The health verdict was
  not used, because it is withdrawn if it would leave no majority; nor the supervisor's status file, which a full disk leaves
  stale.
- **Test:** `test_revocation_needs_a_majority_of_other_voters[True]`, on real processes. The independent test's script with a full disk
  now passes.
- **Cost:** The authority's machine must reach a majority of the remaining replicas. During an etcd election that outlasts
  `--timeout`, the command refuses and must be repeated.
