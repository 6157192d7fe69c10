# Status called a recovering controller a follower

**Found by.** The journal suspected it, and an independent model tester showed it on real daemons.

**How it showed.** Status said that three of three were up. The next loss ended the quorum, in 2 of 13 tries with no other fault.

**Cause.** Any message counted as being heard, a request for recovery too.

**Fix.** A member is a follower only while it answers the leader's heartbeats. Until then it is `silent`, with `recovering` set, so the
page, the metric and its alert count it as down.

**Test.** `test_a_restarted_member_is_no_follower_until_it_counts`.

**Cost.** None measured.

**Tried.** A new word for `role` would have made 0.3.0's client fail to read status, and scripts that wait for nobody to be `silent` would
have stayed wrong.
