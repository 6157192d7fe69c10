# The page dropped an amendment's deadline, and stated the wrong baseline

**Found by.** An independent model tester of the page, in Chromium.

**How it showed.** "Deeper within" 5 with a new hold gave "Amended", and the 5 s was not sent. The dialog also counted a drop from the
stated baseline, after the load had fallen.

**Cause.** The field was read only beside a new amount, and `fallen_mw` was ignored.

**Fix.** An edited field is always sent, and the baseline is the one in force.

**Test.** `tests/web/test_forms.py`, `test_a_sooner_deadline_for_a_deeper_target_is_sent_with_a_new_hold`.

**Cost.** None measured.
