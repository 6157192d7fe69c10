# Another scheduler's job was accepted again on other servers

**Found by.** An independent model tester of the clients.

**How it showed.** The same id and description with other `servers` got 200, and those servers were never registered.

**Cause.** Only the description was compared.

**Fix.** The servers are compared too.

**Test.** `tests/control/requests/test_calls.py`, `test_another_schedulers_job_on_other_servers_is_a_conflict`.

**Cost.** None measured.
