# On a read-only or dead state disk a job could be neither paused nor resumed

**Found by.** An independent model tester of the servers.

**How it showed.** With the disk read-only, the agent died at every order to pause or resume, and a paused job stayed so after the event.
With the disk dead or hung and the cap stuck, the guard could not stop the job.

**Cause.** A pause was a rename on that disk, and only that disk said which processes were the job's.

**Fix.** When the rename fails, a spare marker beside the watchdog's file outranks the folder's, until a rename works again. The rank's
record names it, so the guard, the slicers, the keeper and `release` all find it. A copy of the record lies there too, and a guard whose cap
is stuck pauses by that after three turns without the folder. Slicers that have yet to begin now outlast a lost folder, as those under way
did. A stop that cannot be noted still ends the processes. With a healthy disk only the copy is new.

**Test.** `tests/runner/test_diskless_pauses.py`, `test_a_guard_that_cannot_cap_pauses_its_job_without_the_disk`. Once each on real daemons
and mounts: an event was kept with four read-only disks; with a stuck cap, a job stopped 10.5 s (frozen) and 12.5 s (sliced) after its disk
died, and ran again when it was back. What is left is in `tests/known/test_bad_server_hardware.py`: a job that pauses between steps, and
slices while `stat` hangs.

**Cost.** One more small read in each look at the marker. Ranks that an older release launched have no spare.

**Tried.** Links from the folder into memory would serve old job libraries too, but change every pause on every healthy server, and a job
that may not enter the watchdog's folder would crash.
