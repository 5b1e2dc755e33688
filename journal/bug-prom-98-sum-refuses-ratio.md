# PROM-98: `secagg sum` refused the documented `Ratio`

- **Found by:** Independent tests of the manual and of the promises, run by models.
- **How it showed:** Every site withdrew with "has type Ratio and is not a real number".
- **Cause:** Only an evaluator's result was split into its parts.
- **Fix:** A task's ratio becomes two arrays, and the reader adds the quotient. A private sum still needs the parts under two names, because it states one deviation for each name; its error says so.
- **Cost:** None.
- **Test:** `test_ratio_of_a_task_is_divided_after_the_sum`.
