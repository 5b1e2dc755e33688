# HANG-77: the last voter could not form a cluster if etcd had its own file system

- **Found by:** A lead that a model reproduced on three real replicas, with a tmpfs at `data/consensus`.
- **Symptom:** The override failed every 7 s, and told the operator to move the files. After that step the disk counted as a copy, so the
  cluster still waited for `recover`.
- **Cause:** An override renames `data/consensus`, and since HANG-9 refused a mount point.
- **Fix:** For a mount point, the old entries are copied for the archive before the commit, and the new ones are copied over them after it.
  That copy is idempotent, and whoever next locks the node repeats it. `recover` and `restore` share the code. Staging inside the mount
  point would need a second commit location, which could not be atomic with `data/blobs`.
- **Test:** `tests/cluster/test_mounted_store.py`, with a mocked mount table. The original case heals with every version.
- **Cost:** Two more copies of the store, on a mount point only. Reasons call the disk a restored copy until its member has started.
