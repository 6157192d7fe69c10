# The log outlives the leader

**Problem.** Any exception stopped the controller, on the argument that its state might be half changed. That is right for a fault of one machine.
But a `slowdown` of 5500 was in the log, so it stopped each leader in turn, and then each again after a restart or an override. The API that could have taken it back was gone.

## Options

| option | why not |
| --- | --- |
| Bound every value | Done as well, and a test now tries each number of the site file at seven extremes. It found two more at once: a ramp of 1e-300 divided by zero, and a settling time of 1e9 s asked for 298 GiB. It cannot cover the next bug. |
| Catch the error, and go on with the same leader | Its arrays may be half changed, and it would go on renewing leases. |
| Stop governing at the first error | A passing fault would cost 9.5 MW of lapses, where a crash cost a failover. |
| Start afresh, then resign, then stand by | Chosen. Each step rules out one place for the cause: memory, this controller, the log. |

A fresh leader costs no lease: the test plants an error on every kind of entry during an event, and none lapses.
While errors go on, a stand-in answers from the ledger alone. It also answers during each new attempt, until that has lasted 5 s. Otherwise a leader that fails
in its first full round could accept an event in the second before.

A cancelled job stays in the ledger until its agents prove it gone, and that takes a leader. So the stand-in takes the operator's word, by `declare-dead`.

An error in applying an entry is passed over too, since it strikes every controller at the same point. One that cannot be *decoded* still stops the controller:
others may read it, and the ledgers would part. The simulator raises whatever a leader raises, so nothing hides there.

## Long steps

With 1,000 open events, one failover set off 23 elections. I expected the schedule. It was the traces: sharing one second's drop among overlapping events took
about 20 numpy calls for each event, and a new leader did that for every second that any trace lacked.

| longest step, CPU time on shared cores, 40 simulated servers | 1,000 events, before | 2,000 events, now |
| --- | --- | --- |
| as the windows open | 320 ms | 160 ms |
| steady | 217 ms | 134 ms |
| after a failover | 2,003 ms | 207 ms |
| after 10 minutes with no controller | 15,940 ms | 136 ms |

The sharing is now plain arithmetic, once for each distinct set of open windows in a second. Each round logs at most 600 points and weighs 6,000 claims, and
none of it runs while a grid request waits. Limits are sorted when they are next read, not after each of 1,000 entries.
The traces that are growing share 800,000 points, since 2,000 of 8,000 each would have made the snapshot the longest step.

## Site changes

- **A refused change was applied later,** by a late copy. The log now keeps refused attempts, as it does for amendments. Requests wait while such an entry is on its way.
- **A server that was switched on at once** put the site over its limit for 3 s. Holding the answer until the next term had made room would outlast a request's 1.5 s. So the
  old leader sheds first, and answers `unavailable` until it has.
- **Two wrong relay addresses,** applied one at a time as the refusal advised, left agents with no way to hear the correction. A relay that is down now counts as moving.
  That cannot see an address that only the agents cannot reach, so an agent also goes on trying the old one until the new one answers.
