"""`recover` keeps the newest version, on whichever replica the operator runs it."""

import pytest

from secagg.storage.ledger.directory import open_node_ledger
from tests.integration.test_corrupt_state import recover, wait_for_whole_ledgers
from tests.support.ledger_files import destroy_files
from tests.support.replica_group import Replica


def damage_disk(node, damage):
    ledger = open_node_ledger(node)
    if damage == "released":
        destroy_files([ledger.path / "released", ledger.path / "copies/released"])
    elif damage == "newest_entry":
        destroy_files(ledger.list_paths(ledger.list_ids()[-1])[:1], "sector")
    else:  # The other disk has this entry.
        destroy_files(ledger.list_paths(ledger.list_ids()[0]), damage)


@pytest.mark.parametrize("chosen_disk", ["newer", "older"])
@pytest.mark.parametrize("damage", ["released", "newest_entry", "bits", "sector"])
@pytest.mark.parametrize("damaged_disk", ["newer", "older"])
def test_recover_finds_the_newest_version(create_deployment, damaged_disk, damage, chosen_disk):
    deployment = create_deployment(replica_count=3)
    cluster = deployment.cluster
    nodes = {"newer": cluster.nodes["replica-1"], "older": cluster.nodes["replica-3"]}
    wait_for_whole_ledgers(deployment)
    cluster.stop_nodes("replica-3")
    deployment.start_training()
    deployment.wait_for_version(1)
    deployment.wait_until_complete("replica-1")
    cluster.stop_nodes("replica-1", "replica-2")
    damage_disk(nodes[damaged_disk], damage)
    chosen, other = nodes.pop(chosen_disk), nodes.popitem()[1]
    cluster.start_nodes(other.config.name)
    Replica(other.path).wait_for_reason("unreachable")

    output = recover(chosen)

    assert "is at version 1" in output
    cluster.start_nodes(chosen.config.name)
    assert deployment.get_status().head_version == 1
    assert deployment.list_versions(1)[0].survivor_ids
