# HANG-41: the prefix of a vanished site blocked a node's other uploads

**Found by** an independent test of the clients' record, run by a model.

**Symptom.** With staging space for one upload, one dropout held the attempt until its deadline, and aborted it.

**Cause.** An idle prefix counted against the disk budget until its slot closed, and the waiting sites never tried another node.

**Fix.** When an upload has waited one liveness timeout for disk space, the node deletes idle prefixes and mirrors, smallest first, up to that upload's
missing size. The site also [changes nodes](bug-prom-29-nearly-full-node-keeps-its-sites.md); the deletion is what helps if all nodes are short of space.

**Test.** `test_upload_without_disk_space_is_redirected_and_evicts_only_an_abandoned_prefix`.

**Cost.** A site that returns after the deletion sends its prefix again.
