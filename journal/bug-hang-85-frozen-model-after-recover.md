# HANG-85: After `recover`, a frozen model's earlier rounds stopped training

- **Found by:** A lead from an independent test, run by a model. It was reproduced on real processes, and passes there now.
- **Symptom:** With a learning rate of 0, one failing site of 4 stopped training after `recover`, although no version was lost.
- **Cause:** Every earlier version had the base's digest, so its sum counted, and each new version then counted as a repetition.
- **Fix:** Without a signed base, the sites and the leader omit the sums on earlier versions that training left unchanged. They hold no update.
  Lost versions still count.
- **Test:** `test_frozen_model_counts_no_earlier_round_after_a_recovery` and `test_history_of_a_frozen_model_does_not_stop_a_recovered_federation`.
- **Cost:** None.
