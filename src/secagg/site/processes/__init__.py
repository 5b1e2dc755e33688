"""A site's two processes: the agent, which holds the keys, and the trainer, which runs user code.

`secagg site run` is the agent, and its `trainer_child` starts `trainer_main`. A script that calls
`Site.run` is the trainer, and its `agent_child` starts `agent_main`. In both cases `trainer_client`
sends the calls over a `channel` to `trainer_host`.
"""
