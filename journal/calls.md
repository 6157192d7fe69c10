# Calls: every change is decided once

A request that waited in a frozen controller's socket acted when that controller woke, whatever its client had been told meanwhile.
Seven finds had this cause. Each kind of request had had its own guess at what is a repeat, and each guess had a gap.

**The rule.** Every change carries an id and an expiry. Its first answer is logged, errors that rest on state included. A repeat gets
that answer, and an expired copy does nothing.

| part | where | why |
| --- | --- | --- |
| the key is a digest of token, id and body | `api/calls.py` | one client cannot use up another's id, and a program that reuses an `attempt` for other terms is judged afresh |
| the entry of a change carries its call | `ledger/entries.py` | a second entry after the change could be lost with the leader, and one before it could be left alone |
| an error, or a success that changed nothing, is an entry of its own | `control/requests/calls.py` | a cancel's 404 is true only until the id exists |
| events, amendments and site changes are known by their own ids | `model/lanes.py` | they were already, and an acceptance waits for no second commit |
| expiries count from `Wattlease-Time` | `client/link.py` | 0.3.0 worked with a wrong clock on the client, unless it sent `start` |
| a controller that was stalled turns changes away | `api/calls.py` | plain HTTP states no expiry, and nothing says how long it lay in the socket |

The expiry is checked when the leader takes a copy up, and not again on applying. An entry's time is that of its proposal, so a second
check could only undo an event that had been shed for and confirmed. The ledger does check for a repeat.

**Rejected.** Dropping requests whose connection has closed misses a freeze after the read. Naming a job's token or an event's number
mends one request each.

**Left.** A repeat of a change that was made gets its subject as it stands, not the first bytes. A plain request can still act up to
2 s late, after a stall that is too short to notice. Reservations and occupancy reports only expire. While format 3 is in use
nothing is logged, so the client still sends the riskier changes to one controller at a time.

**Cost.** An entry that decides a call is 30 bytes longer. An error takes one commit. Each call stays in the ledger for about 70 s.

## The simulator's clients named no call

**46040038** (`--minute-ramps`) ended with a job "queued though it would fit". I suspected the minute's ramp, and then the shunning of a server on which the job had failed. It was neither: the one free server was drained.
The operator's drain had gone first to a frozen controller, and then to the leader, at 39.0 s. The operator ended it at 54.0 s. At 55.1 s the frozen controller woke, and passed its copy on.

Real daemons have two guards against that, the call's id and the check for a stall. The simulator had neither, since both begin above the cores that it runs. So the fault was the simulator's, and the leader was right to leave the job queued.

| option | verdict |
| --- | --- |
| Let the check pass over drained servers | It would also pass a leader that forgot the end of a drain |
| Give every change a call, or model the check for a stall | Late copies of events and of new jobs would no longer reach the leader, and they must be harmless by their own ids |
| **Give a call to each change that may not be resent freely** | Chosen. The check is as it was, and random runs now also go through the log of calls |

The seed had begun to pass by chance, after an unrelated change to the leader, so `test_clients.py` tests the cause directly.
