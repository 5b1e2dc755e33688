# WRONG-89: A task summed the values under the masks of a list of arrays

- **Found by:** an independent test of the clients, run by a model.
- **Symptom:** Three sites with `[[1, --], [3, 4]]` published -2997, the sum of their sentinel values.
- **Cause:** Only the outermost value was checked, and `np.asarray` drops the masks of the items. A trainer's result was not checked at all.
- **Fix:** The check descends into every sequence (at first only lists and tuples, which a second test passed with a `deque`), and also applies to the tensors of trainers and Flower clients.
- **Test:** The case `masked_row` in `tests/protocol/test_task_values.py`, and a case of `test_invalid_tensor_is_refused_without_disclosing_values`.
