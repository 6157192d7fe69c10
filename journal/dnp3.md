# DNP3: which library, and what "success" means

## The library

The design named dnp3py, since it had agreed with opendnp3 on 100 of 100 setpoints. Reading its source showed what that trial had not reached.

| | dnp3py 0.6.0 | py1815 0.3.0 | yadnp3 3.2.1.4 (opendnp3) |
| --- | --- | --- | --- |
| a read of some analog inputs, or of one variation | answers with all of them, in 32 bits | as asked | not read |
| a repeated direct operate | runs again | answered from memory | not read |
| a master's confirmation of polled events | ignored | retires them | not read |
| TLS | its runner has none | a check of names that can be called by itself | the wheel bundles OpenSSL 1.1.1k |
| says of itself | | early development | an experimental fork |

So py1815 is the outstation, held to one minor version, and opendnp3 is the master in the tests. The text of IEEE 1815 was not at hand. The checks are those two
stacks against each other, and requests written out as bytes.

One fault was found in py1815. An unanswered direct operate does not clear its memory of the last request. So set 30 MW, set 25 MW unanswered, and set 30 MW under the first
sequence number, and the master is told "success" while 25 MW stands. The adapter clears that memory, through a private field, and a test holds it.

## Success

The library's documentation reads success as "accepted, initiated, or queued", and its listener calls the handler in the event loop, where it cannot wait.
A queued setpoint is lost if the adapter dies, and the master would never send it again. So each connection has a thread, which blocks until the commit, for 3 s at most.
The listener is ours for that reason, and because the library's has no list of addresses.

A setpoint that timed out is not retried in the background: the master was told that it failed, and may have moved on.

A setpoint under the floor is refused by default. Unlike DSX Flex, DNP3 can say no, and a master takes success for a promise. `mandatory` is for grids whose orders cannot be refused.

## Late setpoints

A setpoint has no time, so it is numbered as it arrives. TCP keeps the order within a connection, but not across two.

| option | why not |
| --- | --- |
| A new connection closes the old, as in both libraries | A main and a standby master would throw each other out for ever. |
| Any connection may command | A setpoint held up on a dead connection undoes the one sent on its successor. |
| **A setpoint closes the connections that are older than its own** | Chosen. A standby is closed once, comes back as the newer, and then stays. |

## Stale figures

A figure's age counts from when the status was asked for, so a slow answer is already old. A status can also be older than the receipt of a setpoint,
so the higher number of the two gives the limit that is read back.
