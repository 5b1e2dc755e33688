# PROM-9: after a port change, a successor got the old ports

**Found by.** An independent test of recovery, run by a model.

**How it showed.** The successor waited for ever with `its node.json has another address`.

**Cause.** `coordinator replace` used the authority's record from `init`, which no procedure updates.

**Fix.** It asks the other replicas for their addresses, or else reads a local replica's `node.json`. It adopts only the ports.

**Test.** `test_successor_gets_the_edited_ports`.

**Cost.** One route. With no replica reachable and no local directory, the operator must still edit the file.

**The same mistake elsewhere.** A later test found it in `aggregator add` and `add-operator`. The first now asks the replicas too, and the second
takes the ports from `operator/client.json`. `test_new_aggregator_and_operator_get_the_edited_ports` shows both.
