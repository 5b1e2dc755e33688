# LOSS-84: an unreadable object was never repaired, and blocked its other copies

**Found by.** An independent test of the operator's tools, run by a model.

**Symptom.** After one bit had flipped on a MinIO server's disk, the scrub and `copy-files` failed for ever, and an added
bucket never got that object.

**Cause.** A server with checksums answers 503, or ends the response early. `store_blob` took any failed request for an
outage, and stopped before it wrote to any destination. The tests corrupted objects through PUT, which no disk does.

**Fix.** After a failed read, the client asks for a key that does not exist. If that is reported as missing, the server
serves reads, and the object is damaged. `repair_blob` handles each destination on its own, and also overwrites an object
whose read times out while the server answers a listing. A timeout is still no evidence of a loss. The scrub and the
filling of a new bucket continue with the destinations that answer, so a dead bucket can be replaced as documented.

**Test.** `tests/storage/test_archive_buckets.py` flips bits in a data file's first and last block, and in a metadata
file. `S3Server.corrupt_blob` now changes the server's disk for `tests/integration/test_archive.py` too.

**Cost.** One more request after a failed read.
