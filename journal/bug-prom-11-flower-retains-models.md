# PROM-11: A Flower app retained up to 22 model copies

- **Found by:** an independent test of the adapters, run by a model.
- **Symptom:** The trainer's process grew by one or two copies in each round.
- **Cause:** Flower's records form reference cycles, and arrays do not count toward a collection.
- **Fix:** The trainer's process collects garbage after each answer.
- **Test:** `tests/site/test_trainer_channel.py`: `test_reference_cycle_of_one_call_is_released_before_the_next`.
- **Cost:** One full collection for each call, after the answer.
