# A gang that was resumed in parts rose beside other jobs

**Found by.** Reading the fix for gangs whose ranks rise together.

**How it showed.** A gang that was larger than the ramp's budget was resumed in parts. If its ranks wait for each other, all rise with the last, which was charged only for itself, and shared its second with other jobs.

**Cause.** The charge for a resume was by server.

**Fix.** A gang's last paused rank is charged for the ranks that already run. If that is over the budget, it waits until nothing else is booked, and nothing follows it for a second.
A launch that has begun, and a resume for promised parking, cannot wait, and are charged as before. A gang whose own step is over the limit cannot be held to it by any order.

**Test.** `test_the_last_rank_of_a_gang_that_is_resumed_in_parts_has_the_ramp_to_itself`, in `tests/control/power/test_ramp.py`.

**Cost.** A second or two of recovery for each such gang.
