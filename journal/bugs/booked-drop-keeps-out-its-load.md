# The leader kept out the jobs that a booked drop needed

**Found by.** an independent model tester of events

**How it showed.** After one gang ended no queued job started, the load sank from 655 to 472 kW, and the drop was missed. A booked hall got
none of 40 new jobs while another had room.

**Cause.** The target followed each job that ended, but a start was only added to the floor. Placement sorted a hall with a commitment last.

**Fix.** A start passes if the schedule is no worse with its demand given back to the fall, and if every stated target holds without that.
The credit backs no new promise. New jobs go first to the hall that has lost the most. In a booking's last 15 s, or while its scope is held,
a start only makes up for jobs that ended, since no reading would show it.

**Test.** `test_waiting_jobs_replace_the_load_that_a_booked_drop_has_lost`, the test after it, and
`test_a_hall_whose_booked_drop_has_lost_load_gets_the_next_jobs`.

**Cost.** None measured.

**Tried.** The credit alone left the real case failing. A sliced job with no phase yet cost the floor its whole pulse, which outweighed its credit, so
the gate now judges the phase that the job will get. And the dip while replacements launched made the booking switch their servers off and freeze
the dip, so parking waits while new jobs could end the need (`test_a_deep_drop_is_kept_while_sliced_jobs_end_and_are_replaced_from_the_queue`).
One test with the credit was rejected on paper: the fall lags by ten seconds, so a second batch would get the same credit and
break the stated target.
