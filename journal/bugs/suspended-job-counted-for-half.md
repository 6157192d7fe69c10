# A suspended job counted for half of a node that it would get back whole

**Found by.** A model tester, on real daemons.

**How it showed.** Urgent jobs ended in a window, and the jobs that they had suspended resumed: 44 kW against 38.5.

**Cause.** Shares divided a node's CPUs among running and suspended jobs alike.

**Fix.** A suspended job's share is taken among the running jobs or among the suspended ones, whichever have more. It dilutes no running job's.

**Test.** `test_a_job_that_allows_no_slices_is_left_alone_and_offers_allow_for_its_share`, which had asserted the old share.

**Cost.** A node whose whole load has been suspended offers only its cap.
