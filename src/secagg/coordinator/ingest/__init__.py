"""Uploads from admission to their checkpoint. The core owns them; workers only move the bytes."""
