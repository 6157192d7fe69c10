# A healthy server with a slow BMC read `stuck`

**Found by.** An independent model tester of the last fixes.

**How it showed.** With 0.7 s for each BMC request, 3 of 4 servers flapped to `stuck` in an event. When the leases lapsed, two jobs ran for
only 30% of the next 25 s, though the safe cap was set.

**Cause.** The fix for [a reading from before a cap](old-reading-proves-a-cap.md) failed a cap that was only queued. That counted at once, and
again at the next check, so one late answer was two of the three failures that make a server stuck.

**Fix.** That fix is undone: it harmed healthy servers in plain use, to guard against a hang at one rare moment.

**Test.** `test_a_cap_that_is_answered_late_does_not_make_a_server_stuck`.

**Cost.** The older bug was open again, until [another fix](old-reading-proves-a-cap.md). A slow BMC can still read `stuck` for a moment
at start-up, or at 1.5 s for each request, as it could before.

**Tried.** Counting an unanswered cap only if the next check found it unanswered too. Both unit tests passed, and no job was frozen in one run
of real daemons, but 3 of 4 servers still flapped. A likely cause, not confirmed, is that each repeat queues ahead of the meter's samples.
