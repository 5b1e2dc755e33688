# HANG-115: One job's frozen part filled the disk, and stopped the other jobs

- **Found by:** an independent test of the clients, run by a model.
- **Symptom:** The other job refused every `KeysRequest` with `No space left on device`, also after `job archive`.
- **Cause:** The download ignored its known size, and kept its partial file.
- **Fix:** Each write of a frozen part, a model or a delta first checks that the whole file fits beside a reserve: a
  quarter of its size, from 256 KiB to 256 MiB. Otherwise it deletes the file, and logs the sizes.
- **Test:** `tests/site/test_disk_space.py`.
- **Cost:** One `statvfs` for each chunk. A download that only just fitted is refused.
