# LOSS-42: A lost roster failed every backup

- **Found by:** An independent test of the operator's tools, run by a model.
- **Symptom:** With the current roster of a single replica damaged, every `backup` failed, and `sync` did not send the roster
  again.
- **Cause:** A node answered a lost roster with 503, like an outage. `backup` needed the roster to verify certificates,
  `sync` compared only digests, and the leader ignored a repeated roster.
- **Fix:** A node answers 404, as for other lost files. `backup` stores such certificates, lists them in
  `unverified_versions`, exits with 1 and verifies them in a later run. Each authority command that reaches the leader first
  sends its roster again if the file is lost, and the leader stores it. The authority no longer downloads a roster that its
  own descends from. A first attempt changed only the client; it passed on a mock and failed on real processes because of the
  503.
- **Test:** `test_backup_and_authority_tolerate_a_lost_roster`, on real processes, and
  `test_certificates_of_a_lost_roster_are_copied_and_verified_later`.
- **Cost:** Each such authority command downloads the roster and the renewals once. A single replica that restarts without
  its roster cannot lead, so it needs `copy-files`, or `backup`, `restore` and `sync`.
