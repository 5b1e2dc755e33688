# PROM-53: A restored authority lacked or revoked the keys that earlier releases had issued

- **Found by:** A lead from an independent test, run by a model. A developer, also a model, reproduced it with both installed
  releases, and found the second and third case. Each needs an authority backup from before the upgrade.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `sync` adopted no aggregator or operator that 0.2.0 had added after the backup. | Only a new certificate made the authority register its keys in the cluster. | `sync` registers each unregistered certificate of an earlier release. |
| The renewal of such an adopted aggregator named port 8443 instead of its own, which sites refuse. | Its certificate has no port, so the record held a default. | The record marks the port as unknown, and a renewal names none. |
| `sync` revoked a node's current key and kept the one that 0.1.0 had replaced. | The recorded key always won, and 0.1.0 signed no revocation that would remove it. | A node's later, unrevoked key supersedes a recorded one of an earlier release, which is revoked. |

- **Test:** `test_legacy_aggregator_is_adopted_and_renewed_without_a_guessed_port` and
  `test_restored_record_of_a_replaced_legacy_key_does_not_revoke_its_successor`. All three cases were repeated on real processes.
- **Cost:** The first `sync` after an upgrade signs, so it asks for the passphrase. Without it, the command prints a note and sends
  the rest. The order of two keys of 0.1.0 depends on the authority's clock at that time. `sync` must precede an offline renewal
  by the restored directory, which would make the replaced key the later one.
