# Tokens in the log, and enrolment

Each controller used to read API tokens from a file of its own. A revocation held only where someone had copied the file
and sent SIGHUP, and a controller that came back with an old folder served the token again. Every server's keys were copied by hand.

## Where a token is checked

| option | why not |
| --- | --- |
| each controller checks its own copy of the log | one that is cut off, paused or on an old disk has an old copy |
| a revocation waits for every controller | it could not be done with one down |
| controllers hold a short lease on their list | every revocation waits the lease out, and safety rests on clocks |

**Chosen:** the token's hash travels with the request, and the leader checks it as it runs the request, after the quorum check that
every request already had. That costs no message. A controller's own copy only picks the request's line. From the moment that a
revocation is appended, the leader runs nothing for that token, so no change of its can follow in the log.

Reading the server for answers that never reach the leader found five. `/v1/whoami` and `/page/context` now ask it. `/metrics` without a
quorum gives only what `/readiness` tells anyone. The header that names the leader goes only on confirmed answers. And one read of the
status was shared by all callers, so a revoked token would have ridden on a good one's: it is now shared only within a token.
The price is that nobody can sign in to the page without a quorum.

A token that a controller does not know may only be too new, so it asks the leader for the list. One such read at a time serves
everyone who waits, which bounds what strangers can cost.

## Adopting the old files

The first design took the file of whichever controller spoke first. With one stale file of three, a token revoked before the
upgrade would then have come back, on every controller, about one time in three. Taking only what all files list would drop a
token that one file had missed, and wait for a dead member. So a token is adopted once most members list it, and each member is heard once.
Later changes through the file are explicit additions and revocations, and the log keeps revoked hashes for ever.
That same path is the way back in when every operator token is lost.

## Enrolment

The client makes each secret and sends its hash. Had the leader made it, a lost answer would leave a token that nobody holds.

"Works once" and "a lost answer strands nobody" conflict, unless the cluster can tell a repeat from a second try. A grace period
would let a thief in during it. So the node first stores a random claim, the log records the claim's hash, and only that claim is answered again.
Keys never enter the log: the controller that was asked derives them from its root once the leader has agreed.

A server's site file lists only that server, so the answer does not grow with the site.

`python bench/enrol.py`: 1,000 enrolments on a site of 12,000 servers with no agents running, 32 at a time from one process, each over
new TLS connections, with three controllers on loopback. One run each, on a 32-core AMD EPYC at a load average of 87 to 102.

| | all 1,000 | median | worst | elections |
| --- | --- | --- | --- | --- |
| no fault | 3.1 s | 95 ms | 150 ms | 0 |
| `--kill`: the leader is killed half way | 5.1 s | 96 ms | 2.1 s | 1 |

The log held exactly 1,000 both times.
