# PROM-146: A site stayed on a slow path to which its own link had moved it

- **Found by:** An independent test of the fixes of PROM-140 and PROM-143. It is a regression of each.
- **How it showed:** A site had 9 Mbps, and 400 kbps to one other node. Its own uplink or downlink dropped for 15 to 20 s, so it moved to that node. It stayed there after its link had recovered, and was excluded as `link_too_slow`, in two of two runs of each direction.
- **Cause:** A site cannot tell its link from a path, and nothing watched the connection after a move. PROM-143's fix also blocked the return by the weights.
- **Fix:** On a fast link, that connection is watched too. It moves again if it would miss a deadline that the link's rate meets, up to three moves for each transfer. PROM-143's fix is undone, because a download's deadline leaves no time for the upload, so that watcher would keep the slow path.
  Both scripts then counted the site, in rounds of 45 and 27 s. PROM-140's script still took 32.5 s.
- **Cost:** A fast site whose own link collapses so far that it would be late reconnects up to twice more. PROM-143 is open again.
- **Test:** `test_fast_site_moves_again_while_it_would_be_late`.
