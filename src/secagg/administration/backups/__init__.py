"""Creation, reading and verification of backups."""
