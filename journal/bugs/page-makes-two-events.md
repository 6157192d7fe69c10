# The page said that no event was accepted, and there were then two

**Found by.** An independent model tester of the page, in Chromium.

**How it showed.** A submission lay in a frozen controller. After two minutes the page let it be dismissed and submitted again, and the
first was accepted on the thaw.

**Cause.** The page took no request to outlive 120 s, and nothing made that true.

**Fix.** [Calls](../calls.md): the page's changes expire after 5 s, by the cluster's clock.

**Test.** `tests/web/test_forms.py`, `test_a_submission_expires_long_before_the_page_calls_it_absent`.

**Cost.** See [calls](../calls.md).
