# PROM-112: After `config set`, spare groups refused an open scheduled evaluation

- **Found by:** An independent check of the promises, run by a model.
- **How it showed:** One dropout failed the evaluation, because the spare sites logged `policy serial is 1, expected at least 2`.
- **Cause:** A site compared the serial when it was asked for its values, and rounds had raised its own by then.
- **Fix:** It compares with the serial that it knew at the invitation. A coordinator gains nothing, because it could have asked for the values then.
- **Cost:** None. It missed a restart; the fix of PROM-116 replaces it.
- **Test:** `test_spare_group_accepts_an_evaluation_after_a_change_of_the_policy`.
