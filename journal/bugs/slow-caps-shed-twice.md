# Very slow caps were shed for twice

**Found by** the simulator. It was a known issue.

**How it showed.** With caps of 4 s against a rating of 2, events of 5 to 10 s shed 30 to 39 kW beyond their drop, under a limit of 20 kW a minute.

**Cause.** Agents report such caps as failed until they land. The leader waited for them only while other slow caps could still make up for them. It then paused jobs, and the caps landed too.

**Fix.** It waits for as long as a pause of the same job could make up for the cap. That alone mended deadlines of 7 and 10 s, and left 32 kW at 5 s. So pauses go first if the deadline never had room for the wait. Deadlines from 5 to 10 s now shed 8 to 10 kW beyond the drop.

**What failed.** The second rule was first applied to the time that was left, and not to the time that was given. It then switched to pauses while caps were on their way, and 7 s shed 35 kW too much again.

**Test.** `tests/control/plan/test_over_delivery.py`.

**Cost.** A short event pauses jobs where it could have capped them. Jobs that may not be paused get no longer a wait.
