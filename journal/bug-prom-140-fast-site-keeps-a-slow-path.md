# PROM-140: A fast site stayed on a path that collapsed during its transfer

- **Found by:** An independent test of the sites' fixes, run by a model. It predates them.
- **How it showed:** A site had 9 Mbps and an upload of 10 MB. At 30%, its path to its node fell to 400 kbps. It reconnected to the same node, and was excluded as `link_too_slow`. The round took 76 to 99 s instead of 28.
- **Cause:** The first connection ends when its mean falls to half of the link's rate, and that mean decided on the move. After a collapse it is always about half, so a transfer shorter than a sixth of the window never moved. Nothing watched the next connection.
- **Fix:** A replacement on the same node is watched. It moves once if it stays below half of the link's rate for 5 s, and its remaining bytes would take a third of the window, or would miss a deadline that the link's rate meets.
  The connection after a move is kept unless it is late ([PROM-146](bug-prom-146-site-stays-after-a-move.md)). In the finder's script the site moved after 10 s and counted, in a round of 32.5 s.
- **Rejected:** Deciding on the first connection's last 5 s. One stall of the site's own link would then move it, and a new connection often cures a slow one.
- **Cost:** A fast site whose own link collapses changes its node once, as a slow one already did. Its rate falls about 6 s later.
- **Limit:** The first connection still ends by its mean, so a collapse after t seconds is noticed up to t seconds late.
- **Changed tests:** The two `replaced_once` tests of `tests/site/test_transfers.py` asserted that the replacement has no timer, which was this bug. They now let its first check expire too, and still require exactly two connections.
- **Tests:** `test_fast_site_leaves_a_node_once_if_its_replacement_is_slow` and the two after it in `tests/site/test_link.py`.
