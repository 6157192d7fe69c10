# Jobs that could not do what was asked were accepted

**Found by.** An independent model tester of the clients.

**How it showed.** `--signal BOGUS` was accepted, and failed on three servers in turn. `--checkpoint-every` with no `--checkpoint` was
ignored, so nothing was saved. A job over 16 KiB exited 2, where the manual says 8.

**Cause.** Only the server looked at the signal's name. The option had a default, so nothing knew that it was given. The size was checked
among the mistakes of form.

**Fix.** The leader checks the name with the server's own function. The command refuses the lone option. The size is `over_limit`.

**Test.** `test_a_job_that_could_never_run_is_refused_at_once`, in `tests/control/jobs/test_answers.py`, and the bad input in
`tests/cli/test_client_commands.py`.

**Cost.** A script that gives `--checkpoint-every` to no effect now fails.
