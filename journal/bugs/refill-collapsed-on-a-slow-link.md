# An emptied controller never caught up over a slow link

**Found by.** An independent model tester of the operator's tools.

**How it showed.** At 10 Mbit/s, a log of 10.7 MB had not arrived after 90 s and 111 MB.

**Cause.** A chunk or a run of entries was asked for again every 0.1 s, and each answer queued ahead of the next one that was wanted.

**Fix.** The wait doubles at each repeat, and otherwise follows the time that an answer took.

**Test.** `test_an_empty_disk_is_refilled_over_a_slow_link_with_few_repeats`.

**Cost.** After several lost messages in a row, a recovery waits up to 3.2 s to ask again.
