# HANG-31: The exit of a signal handler was lost

- **Found by:** an independent test of the sites, run by a model.
- **Symptom:** After SIGTERM, the site trained on and ignored further signals.
- **First cause:** Only handlers that were still installed were recognized in the traceback, so the exit counted as a failed call.
  The first fix recognized more of them, and the case still failed in about 4 of 21 runs.
- **Second cause:** The signal arrived while the trainer imported a C extension of NumPy, which discarded the `SystemExit` or replaced it
  with an `ImportError`. No traceback can show that.
- **Fix:** During a call, `SignalExitGuard` wraps each Python signal handler, including those that the call installs, and records an exit where it is raised.
  It raises the exit again when the call ends, and every 5 s before, unless the trainer is handling an exception. The search of the traceback is gone.
- **The same mistake elsewhere:** Ctrl-C and the interruption by a stopped site could be lost in a call. Every `secagg` command imports NumPy late
  and could lose Ctrl-C there, and `simulate` SIGTERM. All use the guard. A running node and `site run` stop through their event loop or
  the signal's default action, which no exception carries.
- **A regression:** An independent test showed that, after a trainer had caught the exception of its own SIGALRM handler, its `sys.exit` ended the site.
  Now only a recorded exit or the handler's own exception does.
- **Not chosen:** Repeating every `KeyboardInterrupt` would stop a site whose trainer catches `_thread.interrupt_main` as its own timeout.
  It is repeated only after SIGTERM, or after SIGINT during an import.
- **Test:** `tests/site/test_lost_signal_exits.py` and `tests/cli/test_interrupted_import.py`, of which 21 cases fail without the fix; in `tests/site/test_trainer_channel.py`,
  `test_exit_of_a_handler_that_uninstalls_itself_ends_the_host`. The original case passed 21 of 21 runs. Of 150 signals sent 0 to 15 ms into a
  trainer's real import of `numpy.random`, 25 were lost before and none after.
- **Cost:** A trainer that catches a handler's exit and continues is stopped after 5 s. The guard replaces two functions of CPython's private `_signal` module while it is active.
  Outside the main thread, a call that discards the interruption by a stopped site runs to its end; its result is not used.

## The patch of `_signal` is gone

The interpreter writes each handled signal to the descriptor of `signal.set_wakeup_fd`, whichever handler is installed. A thread reads it, and SIGTERM sets
the site's stop flag. Forked workers inherit that descriptor, and a pool sends them SIGTERM, so it is a Unix socket whose records carry the sender's process ID.

- **Not chosen:** An own SIGTERM handler is replaced by the trainer's. Killing the script after a timeout is not a library's decision; the site's agent stops at once.
- **Lost:** The exit code is 143 if the handler's exit was discarded. Ctrl-C and other signals must be repeated then, as must SIGTERM for `simulate`.
  A SIGTERM handler that returns now ends the site too.
