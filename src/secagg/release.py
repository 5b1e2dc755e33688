"""The number of this release. pyproject.toml reads it from here."""

SOFTWARE_VERSION = "0.5.0"
