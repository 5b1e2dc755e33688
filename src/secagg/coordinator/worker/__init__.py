"""A worker process: sites' connections, uploads and downloads."""
