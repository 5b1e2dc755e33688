# HANG-113: Each new version restarted a returning site's catch-up

- **Found by:** an independent test of the clients, run by a model.
- **Symptom:** A site that had missed 400 versions was never counted again, and each round waited 11.5 s for it.
- **Cause:** The verified links were local variables of a call that each new head cancelled, and one page held up to
  1,000 manifests.
- **Fix:** A cancelled check keeps its links in memory. They decide nothing: if they do not lead to the head, the check
  starts again. The page size starts at 64, doubles with each page, and falls to a quarter at a cancellation. Storing
  the progress in the guard would need a certificate for each page.
- **Test:** `tests/site/test_chain_progress.py`.
- **Cost:** A long catch-up takes four more requests. Rounds that sample the site still wait for it until it has caught
  up.
