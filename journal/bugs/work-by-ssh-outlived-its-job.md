# Work that a job started by ssh outlived it

**Found** by a model's reading of [daemons-work](../daemons-work.md). Such work is a child of sshd, so it ran on after a cancel, and twice after a move.

**Fix.** A server runs one job at a time. So a session of the job's account, with no terminal, from one of the gang's addresses and begun after the rank, is the job's. Those are killed before the rank is reported gone (`runner/ssh_guests.py`).
With OpenSSH's own sshd in a private network, a job's `ssh HOST 'nohup sleep 777 &'` was there before the stop and gone after it.

The first version judged each process by its own start, and waited until none was left. A model tester, with a real sshd, had an earlier session of the same account run a loop. It lost 223 children in a minute, and the job stayed `stopping`.
So the keeper now notes the connections that were there before it, and a stop makes four passes at most.

`at` needed nothing. Debian's `at` queued a command for the same account outside a job. Inside one it could not open its spool, since a job cannot gain privileges.

| not taken | why |
| --- | --- |
| End every process that has an old instance's token | ssh passes on no variable |
| Forbid connections to port 22, or give the job a network of its own | Jobs copy results by `scp`, and their ranks need the cluster's network |

**Cost.** A user's own such session is killed with the job. The work is still not paused. Sessions on other servers or from another address of the same server, and a daemon's address that a script sets, are still not found.

**Test.** `tests/runner/test_ssh_guests.py`, with stand-ins for sessions.
