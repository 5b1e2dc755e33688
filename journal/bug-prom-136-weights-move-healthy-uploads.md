# PROM-136: A low weight moved uploads that ran at their full rate

- **Found by:** The first run of [a bad day](bad-day.md) on separate machines, and by an independent test of placement, run by a model. It was a regression of 2ee5f918.
- **How it showed:** Under four jobs, equal nodes fell below the weight 1/2 in turn. Each time, half of the uploads at 2 Mbps moved, and many restarted after 30 MB. A round took 588 s and cut off a live site. In the test, a queue on one node's link cut off two of eight sites.
- **Cause:** A site on a slow link assumed that its upload had a mirror. The mirrors had been refused for space, or stopped by PROM-134.
- **Fix:** An admitted upload moves only if it gets less than 80% of its rate (72e7a37f), and fewer healthy nodes lose weight ([placement on real processes](placement-on-real-processes.md)). Both scripts of the test then passed, once each.
- **Cost:** A starved upload moves later. Two points of the sweep took 8 and 19 s longer, probably for that reason.
- **Tests:** Those of 72e7a37f in `tests/site/test_link.py`.
