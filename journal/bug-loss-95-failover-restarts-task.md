# LOSS-95: A failover drops the uploads of a task (open)

- **Found by:** A review of the known issues.
- **How it shows:** A site finishes its upload and leaves, and then the leader fails. The result omits that site and its group. It is correct for the sites that it names.
- **Cause:** A task's attempt lives in the leader's memory, and its successor starts a new one. Unlike a round's, a task's upload is not stored on a majority.
- **Not yet attempted:** Committing the participants and storing the shares and the masked sum, as a round does.
- **Test:** `test_upload_of_a_site_that_has_left_survives_a_failover`, an expected failure.
