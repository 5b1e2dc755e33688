"""HTTP over mutual TLS, as sites, operators and nodes use it."""
