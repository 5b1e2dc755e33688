"""What `trainer_child` passes to `trainer_main`."""

import msgspec

OPTIONS_VARIABLE = "SECAGG_TRAINER_OPTIONS"


class TrainerOptions(msgspec.Struct, frozen=True, kw_only=True):
    reference: str
    """MODULE:FUNCTION."""
    import_directory: str
    site_id: str
    site_directory: str
    agent_process_id: int
    channel_descriptor: int
    lifetime_descriptor: int
    """A pipe that ends with the agent."""
