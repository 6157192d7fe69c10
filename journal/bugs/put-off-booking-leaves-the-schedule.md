# A hall's booked drop that was put off left the schedule

**Found by.** random sequences of changes (seeds 20115 and 27318, which had been deleted)

**How it showed.** It was accepted, and 14 s later was 6 kW short on 40 servers.

**Cause.** It was judged with its parked jobs away and their servers off. The hall was then let go and they came back, since the fall from
the jobs that had moved out showed only afterwards.

**Fix.** A booking whose hall will be let go is judged with those jobs back.

**Test.** Both seeds, and 18508 and 22106, in `tests/control/test_gate.py`.

**Cost.** Such an amendment is offered less.

**Tried.** An earlier fix put the fall to come into the target, and broke 18508 and 22106.
