"""The protocol core. No module here uses a socket, a clock or a disk."""
