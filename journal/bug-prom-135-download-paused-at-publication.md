# PROM-135: The slowest downloads waited up to 17 s at a publication

- **Found by:** The first run of [a bad day](bad-day.md) on separate machines. It was a regression of 41510600.
- **How it showed:** In two of two rounds, 20 or more of the 60 sites at 2 Mbps waited 3 to 17 s for their delta's headers, or were refused after that time. One of them ended the phase `report` 14 s after all others.
- **Cause:** An announced site asks when it sees the version, 0.3 s before the opening, so its request is a prefetch. Prefetches pause for 15 s after a full link during the uploads, and that pause outlasted the uploads.
  After the opening, the same request counted as an idle site's, because the site had left the next sample.
- **Fix:** A prefetch yields only while uploads are open, and a site of the open attempt counts as announced.
- **Test:** `test_download_at_a_publication_does_not_yield_to_the_ended_uploads`.
