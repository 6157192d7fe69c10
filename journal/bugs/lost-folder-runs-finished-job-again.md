# A lost state folder ran a finished job again, or redid a move's steps

**Found by.** the soak of real jobs

**How it showed.** A job that had just ended began again from its checkpoint. A held job ran on until it was stopped.

**Cause.** The exit code and the order to hold were only in that folder.

**Fix.** The keeper also leaves the code beside the watchdog's file. A held rank whose folder is replaced stays held, for at most a minute.

**Test.** `test_an_exit_code_outlives_the_folder` in `tests/runner/test_untrusted_disks.py`, and the last test in
`tests/runner/test_restarted_workers.py`.

**Cost.** None measured.
