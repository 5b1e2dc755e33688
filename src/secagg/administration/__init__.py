"""Operator tasks: provisioning, enrollment and queries."""
