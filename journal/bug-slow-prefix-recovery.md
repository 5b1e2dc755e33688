# A healthy site was cut off while its new node copied its prefix from a throttled one

- **Found by:** The control run of `test_schedules_find_injected_bug`, which repeats a schedule without the injected bug. An unrelated change of timing had moved it to a new seed.
- **Symptom:** A follower's link fell to 0.4 Mbps during an upload. The site moved within 4 s, but was left out as `missed_deadline` 13 s later, against P6.
- **Cause:** The new node copies the longest prefix before it tells the site its offset. The throttled node had the only one. It answered the request for the size in time,
  and then kept sending a few bytes, so the stall timeout never expired. The site could have repeated the prefix in 0.5 s.
- **Fix:** A source is abandoned once its copy lags a stall timeout behind what the site could have sent at its own rate. The bytes that have arrived are kept.
  Skipping nodes that count as lost would not do: that verdict came 0.3 s after the copy had begun.
- **Test:** `test_site_repeats_a_prefix_that_a_throttled_node_sends_too_slowly`. It replaces the source, because 21 staged throttles all missed the window:
  in none did the result differ without the fix. The schedule that found the bug passes with it.
- **Cost:** None while the source is faster than the site. Otherwise the site still waits for one stall timeout.
