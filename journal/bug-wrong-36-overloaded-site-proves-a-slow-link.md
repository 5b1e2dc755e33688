# WRONG-36: an overloaded site's transfer proved its fast link slow

- **Found by:** a model that read the rate estimator, after an error of 8.9e-5 M on fast links (see WRONG-26).
- **How it showed:** Four sites on loopback, with 16 million parameters. One site's process ran for 10 or 25 ms in each half second while it
  uploaded. That version had an error of 9.6e-5 M, and the next one 1.1e-5 M. The floor is 1e-5 M.
- **Cause:** Probes discount load, but any transfer that lasted a sixth of the window set the link's upper bound.
- **Fix:** A transfer sums the lag of the site's event loop and its waits for the masking thread. If they exceed half of its duration, it
  lowers the rate but not the bound. Both cases then had 1.2e-6 M.
- **Not covered:** A transfer that overloaded nodes delay looks the same as a slow link. With all three workers on one busy core, one run kept the
  floor, and one with a lower priority published too little to tell.
- **Test:** `test_transfer_that_an_overloaded_site_delays_gives_no_upper_bound` in `tests/site/test_link.py`.
- **Cost:** Ten timers a second after a transfer's first second. Only probes can prove the slow link of an overloaded site.
