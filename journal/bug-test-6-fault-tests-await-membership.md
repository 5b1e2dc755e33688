# TEST-6: no fault test showed the wait of a running majority

**Found by.** A review of the changed tests.

**Cause.** Tests that stalled in HANG-110 had been changed to wait for full membership before their fault.

**Fix.** They test other promises, and stay. `test_running_majority_continues_without_a_member` injects the omitted faults, and is
expected to fail until HANG-110 is fixed. The liveness check injects its second fault after a fixed time, whatever the members are.
