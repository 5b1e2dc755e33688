"""One job's versions at a site: their verification, their download and their caches."""
