# PROM-12: A late trainer exceeded the stated memory

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** 572 MiB instead of at most 531.
- **Cause:** The abandoned call referred to its base, so the next version could not reuse those pages.
- **Fix:** A call refers only to its shared memory file. Ranks get their copies from that file, before rank 0 does.
- **Test:** `tests/site/test_trainer_channel.py`: `test_abandoned_call_does_not_retain_its_base`.
- **Cost:** None.
- **Open:** The original case still exceeded the limit in 3 of 5 runs on a loaded machine, with 548 to 552 MiB. The agent's peak varies between versions in steps of
  about 45 MiB. The cause is unknown, and no further fix was tried. It has no expected failure: a test with the same steps peaked at 524 MiB or less in 7 measured runs, and passed 3 more.

## Closed

Resident sets omit the hung call's shared memory file, which no process maps. With that file counted and noisy updates, the case reproduces.

| Cause | Evidence | Fix |
| --- | --- | --- |
| Decoding a delta copied each byte plane | The agent grew by twice the delta's 45 MiB while it applied one | `DeltaBlock` holds views. This alone took the peak from 535 to 490 MiB. |
| Free memory was released only before a call, so never while one hung | Two of four 12-version runs stepped up by about 45 MiB | It is released in each round; no run of four had such a step. |

`python -m benchmarks.site_footprint --script --hang --versions 6`, alternately: 529, 529 and 530 MiB before; 488, 490 and 489 after. The limit is 531.

- **Not chosen:** Freeing the shared file during the call. A rank that connects late gets its base from it, and would train on zeros.
- **Tests:** `test_parsed_delta_is_no_second_copy`, `test_memory_is_released_in_each_round_while_a_call_hangs`.
