# SEC-78: `recover --branch` discarded versions without `--accept-disclosure`

- **Found by:** an independent test of the operator's tools, run by a model.
- **How it showed:** A return to a history that ended with version 2 discarded versions 3 and 4, with no acceptance and no audit record. Both rounds were repeated, and the two versions 4 gave one site's update with a relative error of 1.5e-6.
- **Cause:** The discards were derived from the chosen history alone. The discard of an unrelated history had the same gap.
- **Fix:** The versions of every [abandoned history](recovery-abandoned-histories.md) are discards too, so they reach the acceptance, the prompt and the audit record.
- **Tests:** `test_return_to_a_prefix_needs_the_acceptance_and_records_it` and `test_discard_of_an_unrelated_history_needs_the_acceptance`.
- **Cost:** A small federation needs the option for these recoveries.
