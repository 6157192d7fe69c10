# A pause between two stages hid that the last had no handler

**Found by.** a run of CI, in which the new test of a Python wrapper failed once

**How it showed.** The order to save was sent to a wrapper whose last stage had no handler.

**Cause.** If a look fell after one stage's end and before the next one's start, the wrapper itself was taken for the worker. It never drops its handler. The test's gap was a few milliseconds, but any wrapper that waits between stages would have hit it each time.

**Fix.** A worker that has ended is remembered for as long as only its parent listens.

**Test.** `test_a_wrapper_in_python_does_not_pass_the_signal_to_a_deaf_last_stage` in `tests/runner/test_handlers.py`, with a gap of 1 s.

**Cost.** A program that saves by itself, and whose busiest child has ended, is not told while a later child with no handler runs. That lasts for ten times the first child's life at most.
