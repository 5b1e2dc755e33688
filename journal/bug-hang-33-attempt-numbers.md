# HANG-33: after a recovery on a wrong clock, sites refused all attempts

**Found by.** The model that wrote `restore`, which listed it as a remaining risk.

**Symptom.** After one recovery on a clock 30 days ahead, a later restore of an older state used lower attempt numbers,
which sites refuse.

**Cause.** The restore derived the numbers from the clock alone. Only the sites knew the used ones.

**Fix.** A site reports its latest attempt if the cluster is behind it. Once `min_survivors` sites do, the leader jumps
a million past the lowest of the highest `min_survivors` reports. Fewer sites cannot exhaust the numbers. An option for
the first number was rejected, because the operator would not know its value.

**Test.** `test_attempts_pass_the_numbers_of_a_recovery_on_a_wrong_clock` in `tests/integration/test_status_records.py`,
and `tests/protocol/test_attempt_numbers.py`.

**Cost.** One field in a heartbeat. An aggregator that ran through both recoveries remembers the higher epoch, and must
be restarted.

**Replaced.** No number comes from the clock any more; see `incarnations.md`. The test is now
`test_second_recovery_of_one_disk_passes_the_numbers_of_the_first` in `tests/integration/test_incarnations.py`, and an aggregator restarts by itself.
