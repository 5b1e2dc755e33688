"""One planner for each phase of a run. A planner lives as long as its phase, on one leader."""
