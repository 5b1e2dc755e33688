# HANG-35: a replica that corrupted its staged uploads kept its sites

**Found by** an independent test of the clients' record, run by a model.

**Symptom.** The node's sites sent four times, then withdrew as `training_failed`. Attempts aborted, or lacked those sites under `healthy`.

**Cause.** A site repeated a rejected upload on the same node, and a node never reported corrupt files as its own failure.

**Fix.** A site changes nodes after each rejection. It withdraws after the fifth, as `refused_request`. A node reports a failure while the uploads of two
sites were corrupt within two rounds, with no intact one since. One site therefore cannot degrade a node.

**Tests.** `test_site_leaves_a_node_that_corrupts_its_upload_or_has_no_space`, `test_node_reports_consecutive_corrupt_uploads_of_several_sites`.

**Cost.** After a single event that damages two uploads, or two faulty sites in a row, a sound node can count as lost for two rounds. A node that still
corrupts is tried again after two rounds, which costs some sites one repeated upload.
