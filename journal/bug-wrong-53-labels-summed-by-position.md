# WRONG-53: A task's pandas result was summed by position

- **Found by:** An independent test of tasks, run by a model.
- **How it showed:** `value_counts()` gave `[210, 60, 10]`, the sums of each site's largest, middle and smallest count.
- **Cause:** `np.asarray` drops labels, and sites compare only names and shapes.
- **Fix:** A value whose labels are not its positions is refused with two remedies, also inside a list or a `Ratio`. That covers pandas, xarray, and the tables of Arrow and Polars.

  | Option | Why not |
  | --- | --- |
  | Sort by label | It silently reorders a result whose labels agreed, such as Monday to Sunday, and two different sets of labels can have one length. |
  | A digest of the labels in the layout | The coordinator sees each site's layout, and could search the few orders for that site's ranking. |
  | One name for each label | It changes the result's structure, and a missing category fails the task. `to_dict()` gives it to those who want it. |

- **Cost:** A function that returned equally ordered labels needs `.to_numpy()`.
- **Test:** `tests/adapters/test_labeled_values.py`. xarray and Polars are recognized by their attributes, and have not been run.
