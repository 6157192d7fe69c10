# A test's second order beat the program's new start

**Found by.** The quick tests, on the lowest versions of the libraries.

**How it showed.** `test_a_wrapper_that_was_told_in_its_set_up_is_told_again_after_its_exec` failed 4 times in 236 on crowded cores: its
second order was refused like its first.

**Cause.** The test gave that order as soon as it saw the first refusal. The keeper had not yet left that point, so the program was still
dead and the refusal was true. A leader orders again after 3 s.

**Fix.** This test and its twin wait until the program has begun to load again. It still has no handler then, which is what they test.

**Test.** The same tests.

**Cost.** None measured.

**Tried.** A race in reading /proc was suspected. A trace showed that the program had been told only once.
