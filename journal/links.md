# Links that come back when the partition heals

A lease has about 3.5 s in hand at the least. TCP doubles its wait at each retransmission, so a connection that sat
through a partition stays quiet long after it. `bench/heal.py` cuts a bridge between two network namespaces for
0.3 to 8 s, twelve times, and times the first message after each repair. Two runs, median / worst:

| | first | second |
| --- | --- | --- |
| one TCP connection, left to itself | 1,304 / 3,200 ms | 933 / 2,705 ms |
| keep-alives every 200 ms, given up after four missed, dialled afresh with a 250 ms timeout | 105 / 227 ms | 105 / 293 ms |

Silence is counted in this end's own beats, not in seconds. A process that was stopped would otherwise wake and
drop every healthy link before reading from it.

**Who dials.** Controllers dial relays. If relays dialled the controllers of their site file, a member added later could
win an election that no relay hears of, and the site would fall to its safe caps. Stores do dial the controllers, since their one
port carries shards; a store that lacks a new member delays checkpoints and nothing else.

**Errors stop the daemon.** asyncio logs an exception in a callback or task and carries on, which would leave a replica
half changed. Here any such error ends the process, since a restart trusts no disk. The rule has a cost: any input that raises
can stop a controller. One was found by reading: msgpack cannot hold an integer past 64 bits or a lone surrogate, so a follower
would have died forwarding such a request. Requests are now encoded once on entry, and refused if that fails.
