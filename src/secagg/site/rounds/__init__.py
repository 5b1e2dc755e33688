"""A site's part in one job's runs, and the durable records that keep it private."""
