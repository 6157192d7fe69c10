# A job was placed on stray load that was quiet for a moment

**Found by.** the work on reserves, whose fix is carried over

**How it showed.** Two programs shared a server.

**Cause.** Only the last reading said whether a server was taken.

**Fix.** One that was loud stays taken for 30 s, and a new leader takes any busy one to have been.

**Test.** `tests/control/jobs/test_stray_load.py`.

**Cost.** None measured.
