# PROM-118: beside a long trainer, a live slow site was cut off in every round

- **Found by:** An independent test of [the early plan as a last resort](early-plan-as-last-resort.md), on real processes.
- **Symptom:** The leader held 97 to 104 kB/s for an uplink of 47 kB/s. It planned too late or widened the upload from 1.1 to 1.8 MB, and the site missed every deadline.
- **Cause:** An upload of 1 MB allowed probes of only 16 KiB, half of which the shaper's burst passed at once. The transfer measured the right rate, but a missed upload starts new probes,
  which raised it again, so one miss caused the next. Socket buffers were a wrong guess: a trace of the estimator showed 47 kB/s after each complete upload.
- **Fix:** Uplink probes may grow to a sixteenth of the upload, up to 128 KiB. A smaller probe that is about to be enlarged does not set the rate, unless it shows a fast link.
  A larger `RATE_MARGIN` was rejected without a trial, because it would bring back unnecessary early plans on every link.
- **Cost:** For uploads of 256 KiB to 8 MiB on slow links, the probes take up to a third of an upload instead of a tenth, and the first rate comes about 2 s later. They end when the upload starts.
- **A larger burst:** A quarter of the largest probe still overstated the rate enough for a miss. A slow uplink's rate is now at most that of the bytes between the last two probe sizes, which cancels the burst.
  A difference of two durations is noisy, so it may only lower the estimate, and at most to half of the proven rate. A burst as large as the largest probe remains invisible until a transfer measures the link.
- **Test:** `test_slow_site_whose_uplink_allows_a_burst_is_counted`, with the real timing decision.
