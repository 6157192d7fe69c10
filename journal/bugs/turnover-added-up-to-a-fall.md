# Jobs that were replaced added up to a fall in load, or hid one

**Found by.** An independent model tester, who reviewed the fix that counts a fall by what jobs drew.

**How it showed.** Beside an event in one hall, 20 replacements of under-declared jobs in another gave a booked site drop a fall of 26 kW
where none had happened, and a deep one was missed. Light jobs that were replaced by their like in a held hall hid a true fall: 6.4 of 12 kW
was delivered, and it read `kept`.

**Cause.** A job came in by one figure and went out by another. In a free hall it came in as declared and went out as measured, though the
site's readings stood still. In a held hall it came in at no less than it declared, while the job that it replaced went out as measured.

**Fix.** While any hall is held, no job's figure moves, so each takes away what it brought. One that starts then counts as the mean of its
workload's jobs in the last free readings.

**Test.** `test_light_jobs_that_are_replaced_by_their_like_hide_no_fall` and `test_turnover_beside_another_halls_event_adds_up_to_nothing`,
in `tests/control/metering/test_turnover.py`.

**Cost.** A job that is unlike its workload, and starts during an event, is counted wrongly by that difference until it ends. A leader that
takes over in an event has no free readings, and counts light jobs as declared.
