# PROM-67: a common jump leaves very large healthy sites out of one version (open)

- **Found by:** a model's review of docs/outliers.md, which described it without a known issue.
- **How it shows:** One of ten sites has 200 times the others' norm. When all norms rise 100-fold, it is listed as an outlier, and the version is published without it.
- **Cause:** A site checks its result against a limit from before the jump. Alone, it cannot tell a common jump from its own bug.
- **Considered, not built:** Higher limits leave outliers to `possible_outlier`, after which a small federation stops. Aborting a run whose typical size rose beside a listed site
  comes too late: its trailer is open, so the retry rule refuses the same set with that one site added.
- **Test:** `test_hundredfold_jump_keeps_a_healthy_large_site` in `tests/protocol/test_outliers.py` is an expected failure.
- **Later:** [Measured sizes](size-report.md) replaced this mechanism. That entry says what no rule can decide.
