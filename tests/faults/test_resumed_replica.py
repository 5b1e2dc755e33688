"""A replica that resumes has lost its links, which is no evidence against the leader."""

import asyncio

from tests.support.fault_scripts import check_script


def test_resumed_follower_does_not_depose_the_leader(tmp_path):
    async def script(control):
        await control.publish_until(1)
        await control.wait_for_recovery()
        name = await control.select_replica("follower")
        async with control.disable_replicas({name: "pause"}):
            await control.wait_for_status(
                "the loss of the links",
                lambda status: not all(node.is_connected for node in status.nodes),
            )
            await asyncio.sleep(1)  # The other follower drops its links too.
            await control.publish_until(2)
            await control.wait_for_status(
                "the removal",
                lambda status: [node.name for node in status.nodes if node.is_removed] == [name],
            )
        await control.wait_for_recovery()
        await control.publish_until(3)
        assert await control.get_leader_name() != name

    check_script(tmp_path, script, 3)
