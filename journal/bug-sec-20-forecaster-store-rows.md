# SEC-20: The forecaster published each site's row of `store_embedding`

- **Found by:** A review of the documents, run by a model.
- **Symptom:** The difference of two versions held each survivor's change of its row, times its share of the weight.
- **Cause:** The shared model had one row for each site, and a sum with one nonzero term hides nothing.
- **Fix:** The model has no `store_embedding`. A site fits its offset from its own records before it forecasts.
  Removing the rows alone failed the accuracy test at seed 0: small sites had a WAPE of 0.255, against 0.250 alone.
- **Cost:** An evaluation makes one pass over the training records. The catalog grows, so the seeded data changes.
- **Test:** `tests/forecaster/test_privacy.py`.

## Item rows and hidden weights

- **Found by:** A model's review of the changed tests.
- **Symptom:** In each round of the demo, one or two sites alone changed 150 item rows. With four sites, one alone changed 3 to 6 values of `hidden.weight`.
- **Cause:** A site shared the row of every item that it sells. ReLU gave no gradient to the sites that never activated a unit with a rare feature.
- **Fix:** The activation is a leaky ReLU. A site shares only the rows that its caller names, and the demo names those with 3 sellers in every
  survivor set. `personalize_model` fits the item rows. In the demo's eight rounds, in plaintext, no value then has fewer than 3 contributors,
  and no site has over 65% of a value's summed absolute changes.
- **Cost:** The demo shares 6% of its rows, and its WAPE rises from 0.265 to 0.272. The selection needs the sites' item IDs. A trainer that
  names no item shares only the MLP. The simulator and the benchmark still share every row of their synthetic data, as load.

| Rows that are shared; 24 sites, seed 100 | WAPE | Small sites (0.272 alone) |
| --- | --- | --- |
| All, as before | 0.263 | 0.248 |
| None | 0.286 | 0.272 |
| None, with one local pass over the rows | 0.273 | 0.259 |
| Selected | 0.283 | 0.263 |
| **Selected, with one local pass** | 0.270 | 0.254 |
| Selected, with three local passes | 0.269 | 0.256 |

Not built: a public rotation of the table, which a reader can invert, and noise in every row, which makes each delta dense.
