# WRONG-40: A restart stopped the training of an excluded layer

- **Found by:** an independent test of the sites and adapters, run by a model. The fix of LOSS-51 caused it.
- **Symptom:** The code tied a second name to a layer, and `fit` replaced that name with a frozen copy. After a restart the layer
  no longer changed, and the site was still counted.
- **Cause:** The code's tensor went to the alphabetically first name. If both names were one submodule, the copy also replaced the layer's own parameter.
- **Fix:** The name that retained its tensor during `fit` gets the code's tensor, also in a new tie. A submodule whose names `fit` has
  untied is split before the restore.
- **Test:** `test_layer_retains_its_parameters_if_fit_reties_another_name`; 12 of its 16 cases failed before.
- **Cost:** None. The file's format is unchanged.
