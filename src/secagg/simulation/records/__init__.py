"""What a run records, and the checks and the report that follow from it."""
