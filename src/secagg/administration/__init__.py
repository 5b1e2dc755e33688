"""Operators' tasks. Each subpackage imports only those that follow it in this list.

`recovery`, `backups`, `monitoring`, `control`, `provisioning`, `queries`, `authority`
"""
