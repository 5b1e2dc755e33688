# HANG-141: A site's own generations filled its disk

- **Found by:** an independent test of the clients, run by a model.
- **Symptom:** With a model of 8 MB, a state of 2 MB and a volume of 40 MB, the site was counted in 11 versions and never again, also after a restart.
- **Cause:** Generations left room for two states, but not for a model. Only a commit deleted them, and without the model no call ran.
- **Fix:** A download, and each call before its save, deletes generations of any of the site's jobs until it fits. It deletes none if all would not suffice,
  and never a job's newest. A larger reserve at each commit was not chosen: it cannot foresee a replaced model, a further job or another program's files.
- **Without a lock:** The deletion is one rename. A restore lists the files before it checks that the directory exists, so it fails instead of installing nothing.
- **Test:** `test_generations_give_way_only_to_a_download_that_then_fits` and `test_generations_give_way_to_the_next_save`.
- **Cost:** A site with a small disk has fewer states to return to.
