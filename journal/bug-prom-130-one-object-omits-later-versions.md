# PROM-130: one unreadable object made `backup` omit all later archived versions

**Found by** an independent test of 8519ccf0. With one bucket down and one delta absent from the other, each run omitted versions 11 to 31 instead of 11 to 15.

**Cause.** The first `ArchiveOutageError` ended all requests for archived files, because each failure takes a whole timeout. One object can raise it too.

**Fix.** A failure skips only the rest of its group, which depends on that file. Three failed groups with no available archived file between them count as an outage.
A request for every group was rejected: an outage would then cost one timeout for each 16 versions.

**Cost.** A total outage takes three timeouts instead of one. Three adjacent groups that each lack their snapshot still postpone the later ones until the other bucket answers.

**Test.** `test_unreadable_archived_file_omits_only_its_group`.
