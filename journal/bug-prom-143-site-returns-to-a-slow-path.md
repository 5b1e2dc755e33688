# PROM-143: A fast site returned to the slow path that it had just left (open)

- **Found by:** An independent test of the sites' fixes, run by a model. It was a regression of 2ee5f918.
- **How it showed:** A site's path to its preferred node fell from 9 Mbps to 400 kbps. It left during its download, returned twice, and started its upload there. The round took 57 s, against 47 s with 3a48a5dd.
- **Cause:** A fast site with a pending upload follows the weights, and one slow path changes no weight.
- **A fix that was undone (ac1131b2):** For one upload window after a transfer has left its node, the site makes no move for balance during an attempt. It still leaves a slow node, and returns between rounds. In the finder's script it moved once, and the round took 46 s.
  But the return was also the only way back from a slower path, so another site was cut off ([PROM-146](bug-prom-146-site-stays-after-a-move.md)). A fix has to compare the two paths.
- **Test:** `test_fast_site_that_has_left_a_slow_path_does_not_return_for_balance` in `tests/site/test_link.py` is expected to fail.
