# WRONG-75: A trainer's pandas result was averaged by position

- **Found by:** An independent test of the clients, run by a model.
- **How it showed:** One site returned a `Series` whose labels pandas had sorted, and version 1 was `[79, 39, 2]` instead of `[99, 19, 2]`.
- **Cause:** That of [WRONG-53](bug-wrong-53-labels-summed-by-position.md), in `convert_tensor`.
- **Fix:** The same check refuses the result. `save_model` still accepts labels, because it only defines the order.
- **Cost:** A trainer that returned a `Series` in the right order needs `.to_numpy()`.
- **Test:** `test_trainer_may_return_no_labeled_tensor`.
