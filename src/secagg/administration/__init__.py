"""Operator tasks: provisioning, enrolment and queries."""
