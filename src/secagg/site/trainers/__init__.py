"""When the agent calls a job's trainer, and what it keeps of the trainer's state."""
