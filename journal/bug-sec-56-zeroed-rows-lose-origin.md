# SEC-56: an edit that undid training lost its origin

**Found by** an independent test, run by a model, of HANG-95's partial fix.

**Symptom.** After a replacement with 60% of the rows set to zero, one dropout among 9 sites in the second round gave that site's update in the other rows.

**Cause.** That fix rejected an origin whose offset was parallel to the step. Zeroing trained values is such an offset.

**Fix.** The rejection is removed. Exempting only recognized copies was not tried: scaling is parallel too, and is not recognized.

**Cost.** HANG-95 applies to unedited models again.

**Test.** `test_edit_that_undoes_training_keeps_its_origin`.
