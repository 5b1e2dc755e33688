# SEC-73: after a restore, the repeated round opens a sum that differs by one site

- **Found by:** an independent test of rounds, run by a model.
- **How it showed:** A survivor of version 1 revealed no shares for it, and reported for version 2. After a restore to version 0, it sent another result in the
  same set. The two sums differed by exactly its update. Above 32 sites, every survivor outside the committee was in that position.
- **Cause:** `insert_record` kept an earlier round's record only if it held sums, and the missing fingerprint then passed as in [SEC-60](bug-sec-60-replaced-site-passes-retry-rule.md).
- **Fix:** SEC-60's rule makes such a site withdraw. So that an unchanged result still counts, a site also keeps the fingerprints of 256 earlier rounds. They have
  their own limit, because with a common one a site that is rarely on the committee would forget its sums sooner.
- **Cost:** `guard.bin` grows by up to about 45 kB. A guard from 0.4.0 lacks these fingerprints, so its site withdraws if a recovery repeats a round from before the upgrade.
- **A regression:** A small federation then waited for `retry allow` although the operator had passed `--accept-disclosure`; `test_compact_history_is_read_repaired_and_restored` showed it.
  That acceptance now admits sites without a record, until a vector opens. A site whose record shows a change still withdraws, which `accepts_changed_results` would have given up.
  An independent test then found that a restore on an empty disk ignored the option, and that a second recovery forgot it (`test_accepted_disclosure_of_a_restore_outlasts_a_second_recovery`).
- **Tests:** `test_fingerprints_outlive_their_head_and_displace_no_sums` in `tests/site/test_guard.py`, and SEC-60's.
