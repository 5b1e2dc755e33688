"""The site role."""
