# A `step` job stayed paused on a disk that took no write

**Found** by a model's reading of the manual.

**Cause.** The rank had to write "no longer waiting" to the state disk before it went on. Otherwise its agent would have taken the next pause for obeyed.

**Fix.** The rank shows that it waits by a lock on a file in the agent's tmpfs (`job/wait_flag.py`), and the status may then be late. A status file there was not taken: a job that could write to that tmpfs could fill it, and so stop every pause.

**Cost.** Two system calls for each status. It needs format 6, and this release's library in the job. A disk that does not even answer reads still stops the program, and an agent still cannot start on one.

**Test.** `test_a_job_that_pauses_between_its_steps_does_so_while_its_status_cannot_be_written`.
