# SEC-4: An old request enrolled a revoked site key again

- **Found by:** An independent test of the control tools, run by a model.
- **Symptom:** `approve requests/ --replace-key` admitted the revoked key and locked out its successor.
- **Cause:** Only the site's current roster entry was compared, and the replacement had overwritten it.
- **Fix:** The signed roster lists `replaced_keys`, which no site ID can use. A restored authority adopts them with the
  roster. An authority from 0.1.0 or 0.2.0 reads the cluster's earlier rosters once, before it sends anything, and refuses
  the keys that left them.
- **Test:** `test_replaced_site_key_never_returns` and `test_site_key_that_an_earlier_release_replaced_is_refused`. The
  second was repeated on real processes, with keys that each installed release had replaced.
- **Cost:** 34 bytes of roster for each replaced key, and one download of every roster after an upgrade. A key that an
  earlier release replaced and that is in no remaining roster cannot be told from a new key, because no record of it exists.
- **Corrections after an independent test:** A key that the cluster's newest roster still had, because 0.2.0 replaced it
  offline, was not recorded. It is now.
- **Old request files:** `approve --replace-key` enrolled a key that is in no roster again from its old file. A site's request now has a
  marker, and one without it replaces no key (`test_request_file_of_an_earlier_release_replaces_no_site_key`). A replacement that is pending
  at the upgrade needs `site request` again.
- **Inherent, and now a limit of the threat model:** `site request` in the old directory gives a new request for the same key. If no roster or other record holds that key, the
  authority's and the cluster's state are independent of it. Its request then has the same distribution as one for a fresh key, so a
  rule that refuses one refuses the other.
  Its holder can write any request, so no marker or freshness check helps either. The expected failure asked for the impossible, and is deleted.
