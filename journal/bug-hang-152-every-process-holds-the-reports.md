# HANG-152: Every process holds the whole report table (open)

- **Found by:** An independent test of the limits, with 6,000 sampled sites and 1,000 tensors.
- **How it shows:** The table had 1.43 GB. Each worker peaked at 2.2 GB, each following core at 1.5 GB and the leader's core at 4.3 GB, beside a model of 80 kB. The sizing rule had no such term. With 200 sites, workers peaked at 235 to 250 MiB with 4,096 tensors, and at 95 MiB with 8. By calculation, the main job with 1,000 tensors needs 0.1 GB a process, and both limits together 7.1 GB.
- **Cause:** `list_required_blobs` names the whole table from `size_reveal` to `upload`, and `load_view` makes a private copy. A worker needs only the sections of its own committee members.
- **No fix was built.** Mapping the file would share the memory, but the private copy is what keeps later damage to the file from reaching a member, who would blame the senders. The likely fix is a `BlobReader` for each member's section. `build_requests` would then have to become asynchronous, to read and repair the file.
- **Test:** `test_worker_without_sites_holds_no_copy_of_the_reports` is expected to fail. The sizing rule now has the term.
