# Tests changed with the pacing of uploads

| Test | Change |
| --- | --- |
| `test_simultaneous_start.py`, all cases | The fluid model's node includes the pacer. No limit changed. |
| `test_faster_links_leave_bandwidth_to_slower_ones_that_ask_later` | It runs without the pacer, whose wait of 2 s hides the absence of the burst rule. `test_pacing_does_not_delay_the_slowest_links` has the same limit with the pacer. |
