# The OpenADR adapter did not poll while it repeated old answers

**Found by.** A model tester, on real daemons.

**How it showed.** With 40 events listed and 0.4 s a request, an event of 10 s was met after 18.2 s.

**Cause.** Each list made it answer every event again, with no poll between.

**Fix.** A round of answers ends after `poll_s`. New decisions go first, and then the repeats that have waited longest.

**Test.** `tests/adapters/openadr/test_long_lists.py`.

**Cost.** A long list takes longer to answer, by the polls between.
