# PROM-94: a late report or upload left too little time to publish

- **Found by:** A run on separate machines (K60), and a run of 6,000 sites on an overloaded machine.
- **Symptom:** A report was awaited until 15 s before the deadline, and the small sums and the publication took longer. A first attempt awaited uploads until 292 s of 300, and aborted in `reveal`.
- **Cause:** The reserve allowed only for the publication, and had no estimate before the first one.
- **Fix:** No report is awaited beyond twice the last attempt's small sums and publication before the deadline, unless its trainer's own deadline is later. Until a publication is measured, the sample's and the model's sizes give its duration.
  Counting the small sums in the reserve was rejected, because it would shorten the upload window of every round between regions by about 20 s.
- **Cost:** The first attempt of 6,000 sites with 2M parameters has a window of 260 s instead of 285 s. The main job's is unchanged.
- **Distance:** Between distant replicas, the first estimate adds 20 round trips to the farthest one, and the model at 15 MB/s. At 160 ms, a hung trainer had aborted a first attempt of 30 s with `deadline_passed`.
  The main job's first window at 80 ms is under 1 s shorter.
- **Later rounds:** They still aborted there, because the small sums and the shortest uploads took 8 s beside a publication of 3 s. No report is now awaited in the last 90 round trips, and the trainers get that deadline. That is 7 s at 80 ms, which costs the main job nothing.
  Ending the upload window that early worked too, but took 7.5 s of 54 from the slow links of a 60 s round at 150 ms.
  Adding the measured small sums beyond the liveness timeout was tried first. It gave 10 s where 12.3 s were needed, and a larger factor would cost the main job about 15 s.
- **Limit:** That time is at most half of the round. So `round_seconds` must be about 180 round trips between the replicas, or a hung trainer still aborts the attempt. Neither run was repeated at its full size.
- **Tests:** `test_hung_trainer_is_awaited_only_while_slow_small_sums_still_fit`, `test_first_reserve_grows_with_the_sample`, `test_hung_trainer_leaves_time_to_publish_between_distant_replicas`.
