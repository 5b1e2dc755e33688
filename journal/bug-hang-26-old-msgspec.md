# HANG-26: with msgspec 0.19, a killed worker ended the supervisor

**Found by.** An independent test of the platform, run by a model.

**How it showed.** The supervisor exited with `DecodeError` at the end of the worker's pipe.

**Cause.** It suppressed `ValueError`, which `DecodeError` is only from msgspec 0.21.

**Fix.** It suppresses both.

**Test.** `test_invalid_line_is_skipped_if_the_decode_error_is_no_value_error`.

**Cost.** None.
