"""`secagg demo`: the demand forecaster, trained through a real local cluster under faults."""
