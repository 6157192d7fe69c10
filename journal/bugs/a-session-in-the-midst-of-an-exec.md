# An ssh session was misjudged in the midst of an `exec`

**Found by.** A test that failed once on crowded cores.

**How it showed.** A gang's session outlived its job. A test written for that showed the reverse too: a person's session with a terminal was taken for the job's.

**Cause.** `/proc/PID/environ` reads empty while the kernel loads a new program. It did so for 1 of 300 children just after `Popen` had returned. So the last look before a stop could miss a session. And `SSH_CONNECTION` and `SSH_TTY` came from two reads, of which the second could be the empty one.

**Fix.** Both variables come from one read. A look that will not be repeated waits up to 0.2 s in all for processes that are in an `exec`, which their `stat` shows. The looks that come twice a second do not wait, since the agent makes them.

**Test.** `tests/runner/test_ssh_guests.py`, with a shell that replaces itself without end.

**Left.** A session whose `exec` lasts for longer than 0.2 s, just as its job is stopped, is missed. An unbounded wait would let one hung process hold up every stop.
