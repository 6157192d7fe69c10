# An emptied controller never caught up over a slow link

**Found by.** An independent model tester of the operator's tools.

**How it showed.** At 10 Mbit/s, a log of 10.7 MB had not arrived after 90 s and 111 MB.

**Cause.** A chunk or a run of entries was asked for again every 0.1 s, and each answer queued ahead of the next one that was wanted.

**Fix.** Once answers are large, the wait doubles at each repeat, and otherwise follows the time that an answer took.

**Test.** `test_an_empty_disk_is_refilled_over_a_slow_link_with_few_repeats`.

**Cost.** After several lost large messages in a row, a recovery waits up to 3.2 s to ask again.

**Tried.** The first version backed off for small answers too, which slows the common restart for nothing. With that timing the stored plan 47104435
passed the ramp limit by 1% for a second. The log has no part in the ramp, so that is a fault of the ramp which other timings can meet. It was not traced.

**Looked for again.** The plan passed in 24 runs of 24, with its faults moved by up to 0.5 s and lengthened by up to 3 s, and half of them on other seeds. So that case is still not reproduced.
Its like case, 7200158, was built directly and is real: a cut-off server with a stuck cap slices its job beside the leader's resumes. Over eleven ramp limits from 7 to 23 kW a second, four were passed, by up to 12%.
That case is [mended](../what-may-follow.md#a-silent-server-may-be-slicing-or-may-not), and `tests/control/ramp/test_silent_slices.py` has those four limits.
