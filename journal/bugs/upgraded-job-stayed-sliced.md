# A job that ran through the upgrade stayed sliced, or frozen, for good

**Found by.** A model tester, on real daemons and real jobs.

**How it showed.** Jobs that began under 0.6.0 were throttled when their servers' folders in memory were deleted. After the event they were still stopped ten times a second, while status showed them at full speed. With the state folders lost too, they stayed frozen.

**Cause.** Lost terms for slicers are made again from the keeper's origin, and that of 0.6.0 has none. The record on the disk said that the rank was up to date, so nothing relieved its slicers. With no record, its slicers were killed, and the thaw depended on a marker that was lost.

**Fix.** Such a rank is brought up to date again. The thaw also goes by the slicers' names.

**Test.** `test_a_throttle_can_be_lifted_after_an_old_jobs_files_are_lost`.

**Left.** With both folders lost, nothing says what share the job allows. It then runs at its cap, and its server reports that it has no throttle.
