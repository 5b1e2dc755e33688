# SEC-47: The sketch missed the trained values, which turned the retry rule off

- **Found by:** An independent test of the clients' records, run by a model.
- **Symptom:** Nine sites trained only the last 16 rows of a table. After a revert, or a replacement with appended rows, two sums
  differed by one stopped site and gave its update.
- **Cause:** The sketch sampled none of those values. Every step was zero, and then no model is similar.
- **Fix:** A dense section projects every value, and compares models with equal tensor sizes. A signed base that extends a recorded
  model is also sketched within that model's shapes. That covers appended rows, and also appended columns and any number of added
  tensors, which were part of SEC-11. Other changes of shape use the sampled section as before. Counting equal sketches as
  similar would have made all such versions similar, which stops training (HANG-68).
- **Test:** `test_model_with_few_trained_rows_is_similar_only_to_its_original` and the four tests after it.
- **Cost:** One pass over each new base before the upload: 2.5 ns for each value, or 6.3 ns if values exceed 1, on a loaded machine.
  A sketch has 2,560 bytes instead of 1,280, so 256 records add 320 KiB to `guard.bin`.
- **Left, in SEC-11:** A replacement with fewer rows is still compared by samples. So are the later versions of an extended model
  and those of its original: cropping them too would make every version similar while only the new rows are trained.

## Regressions of the first fix

An independent test of the fix, run by a model, found three. Their tests are the last three of `tests/site/test_forked_sums.py`.

| Case | Cause | Fix |
| --- | --- | --- |
| A replacement with one initialized spare row exposed a site. | The dense section replaced the sampled one, which had missed that row. | A model is similar if any comparison says so. An edit above half a step in a sampled row still makes it new (SEC-11). |
| A second extension exposed a site. | The only crop had the first extension's shapes. | The same, and crops to the four newest contained shapes. Two crops are not compared: while only new rows are trained, all extensions would be similar, which can stop training. |
| Sites exited on the sketches of an earlier build of 0.3.0. | Their size differs. | Such a sketch counts as missing, so only its digest is compared. |
