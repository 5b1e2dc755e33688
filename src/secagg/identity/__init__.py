"""Keys, certificates, TLS contexts and the roster file."""
