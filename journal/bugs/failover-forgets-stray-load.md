# A new leader in an event did not follow load of no known job

**Found by.** The work on [stray load that ends while held](stray-load-ends-while-held.md)

**How it showed.** After a failover in an earlier event such load ended, and the next drop was short. So was a drop for the site, if the load ended in a free hall while another was held.

**Cause.** Only the leader knew what each such server had in the free readings. A free hall's own readings showed the fall, and the site had none.

**Fix.** [Followers hear each server's figure](../load-of-a-held-scope.md), and a change in a free hall counts for the site.

**Test.** `test_a_new_leader_in_an_earlier_event_follows_load_of_no_known_job` and the one after it, in `tests/control/metering/test_load_at_start.py`.

**Cost.** None beyond the rule's.
