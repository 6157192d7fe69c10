# A user's comment took a job out of what a booking counted on

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** `Comment=wattlease:pause=never` two minutes before the deadline: 20 kW against 12.

**Cause.** A changed rule waited only once the hold had begun, and a registration passes no gate.

**Fix.** A change that makes a job harder to pause waits while the job reaches any hold. A job that another has joined is still registered
anew, with its comment as it then stands.

**Test.** `test_a_comment_takes_no_job_out_of_a_booking_that_counts_on_it`.

**Cost.** The change waits even for a booking that could bear it.
