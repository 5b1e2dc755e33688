"""The reports of `secagg status` and of the dashboard."""
