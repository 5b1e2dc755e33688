# PROM-108: attempts were deferred without a long trainer

- **Found by:** An independent comparison with release 0.3.0, on real processes: a third of the sites needs half of a 7.8 s window.
- **Symptom:** 2 of 6 attempts aborted with `uploads_deferred` after 2.6 s, although every site would have been counted.
- **Cause:** A site counted as timely with 1.25 times its upload's duration left, and as late with less than 1.1 times plus a heartbeat. A second of ordinary downloads and training, or one low measurement of a rate, spans that gap.
- **Fix:** Uploads that the wait has delayed get the extended deadline, as those that a failover has delayed do. Only one that would miss that deadline too causes a deferral or an early plan.
  The extension first required a predicted miss. On a loaded machine, one of 18 such rounds then cut off 14 sites, so any upload with less than its usual reserve now causes it.
- **Cost:** In such a round, a straggler is awaited for half of the publication's reserve too.
- **Tests:** `test_upload_that_a_trainer_delays_a_little_gets_the_extension_instead_of_a_deferral`, `test_plan_is_measured_while_it_counts_every_site`.
