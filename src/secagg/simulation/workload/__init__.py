"""A scenario, its sites and their updates."""
