# The page dropped a deadline that equalled the event's own

**Found by.** An independent model tester of the clients.

**How it showed.** With a deeper target 240 s away, "Deeper within" 10 and a new hold gave "Amended", and the target was still 234 s away.

**Cause.** The page sends only what was edited, and it filled that field with the event's first deadline.

**Fix.** It fills the field with the `within_s` of the terms in force.

**Test.** `test_the_first_deadline_can_be_asked_for_again_after_a_longer_one` in `tests/web/test_forms.py`.

**Cost.** The next deeper target starts from that figure too, in plain view.

**Tried.** Always sending the field would bring a pending target forward at every extension.
