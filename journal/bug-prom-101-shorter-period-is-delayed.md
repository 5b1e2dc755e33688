# PROM-101: With two jobs, a lower `round_seconds` applied up to half of the old period late

- **Found by:** An independent check of the promises, run by a model.
- **How it showed:** After a change from 160 s to 10 s, the next attempt opened after 80 s.
- **Cause:** Staggering can put a job's slot into the future, and the new period was added to that.
- **Fix:** A change of the period moves such a slot back to the job's last commit.
- **Cost:** None.
- **Test:** `test_shorter_period_applies_at_once`, which failed at two of its three offsets.
