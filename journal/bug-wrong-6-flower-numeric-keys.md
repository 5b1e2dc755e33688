# WRONG-6: A Flower list was matched to permuted numeric keys

- **Found by:** an independent test of the adapters, run by a model.
- **Symptom:** 10 of 12 tensors got another tensor's values.
- **Cause:** The list went out by index, and its reply was matched by key.
- **Fix:** A `NumPyClient` and a `client_fn` are always matched by index. An app's reply that fits both readings is refused.
- **Test:** `tests/adapters/test_flower_app.py`: `test_list_reply_is_never_matched_to_permuted_numeric_keys`.
- **Cost:** None.
