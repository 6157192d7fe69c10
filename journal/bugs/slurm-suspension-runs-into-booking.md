# Preemption by suspension pushes Slurm jobs into a booking

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** With `PreemptMode=SUSPEND,GANG`, a short urgent job needed no grant. Its victims' clocks stopped, and they ran through
the window: 20 kW against 12.

**Cause.** A hold looks only at the starting job's own limit.

**Fix.** A job that ends before a hold has some time to spare, and only a start with a longer limit can take it in. So the adapter keeps one
more hold, that far from now, which sends just those starts through it. Each is kept off the nodes of the jobs that it could push. If it has
no others, it is confined to its nodes and asked for with its victims' servers and remaining time. Slurm shows no end for a suspended job,
so that counts as having none to spare, and no second start adds to a suspension unseen.

**Test.** `tests/adapters/slurm/test_suspension.py`, and on real Slurm `test_no_start_suspends_a_job_into_a_booking`.

**Cost.** Only where `PreemptMode` has `GANG`, and while something is booked: on a busy site some job has little to spare, so nearly
every start needs a grant, and waits a poll or two for it.

**Tried.** Asking for every victim kept an urgent job waiting under a booking that frozen victims would have met, as an independent model tester
showed. The leader counts any start on a busy server as only capped, whatever pause it names. So a victim that can be frozen is now not asked
for, if the start is over before any event: frozen, it draws what it would had it ended, unless its server is cut off. Sliced victims still
count as only capped, so a deep booking can keep an urgent job waiting that it could have borne.

On paper: beginning the booking's own hold that much sooner, which with a dead adapter stops every start for weeks. A hold on the
victims' nodes alone changes with every job. Keeping victims suspended through the window fights Slurm's gang scheduler, which resumes them.
