# A device's fault stays in its driver

Public bug reports gave five inputs that failed. A Modbus meter that hangs up killed two controllers of three: pymodbus
wrote to a closed transport, for which uvloop raises `RuntimeError`, and we caught only `ModbusException` and `OSError`. One
lost GPU left the healthy ones at 700 W. One stray 401 stopped capping for 60 s. Each driver listed the errors that it
expected, and each list was short. So the boundary now takes any exception, and one test
(`tests/devices/test_isolation.py`) records every call that a healthy run makes and then fails each in each way.

## What that test found beyond the reports

- **A hang.** One thread served all chips, so a GPU call that never returned stopped the CPUs' caps too. A thread for each chip
  would cost ten hand-overs four times a second, in two processes that have 0.3% of a core between them, so it was not built. Instead
  a part is marked while it is in a call, and after 2 s a new thread takes over the rest. The healthy path pays one dictionary entry.
  The late thread's call is turned into a failure, so it cannot go on to raise a limit on old knowledge.
- **`cached_property` has one lock for a whole class** in Python 3.11. Opening GPUs lazily through it let one hung GPU block all the others.
- **Parts that were never read counted as 0 W,** so with a broken energy counter the memory's 40 W went to the GPUs.
- **`asyncio.wait_for` swallows a cancellation** that comes as its answer does, so the meter's task could outlive SIGTERM.

## Who reads the site meter

Every controller kept a connection open, and a follower could hold a meter's only one for good.

| option | why not |
| --- | --- |
| only the leader connects, and keeps the connection | a stalled or dead leader holds it until the meter's own timeout |
| followers pass readings on | a new message, and the stalled holder is still there |
| only the leader reads, from a cold start | a meter is trusted from its fifth reading: 20 s at `poll_s = 5`, and promises lapse after 14 |

Chosen: a connection for each reading; followers read until they trust the meter, and then stop.

## The 401

Waiting a minute protected the account from a wrong password, but iDRACs send lone 401s after a reset. The waits are now
0.5, 4 and 60 s, by refusals in a row. A wrong password is tried 12 times in ten minutes, where it was 10.

## Relays' names

An agent resolved both names as it started, in its loop, and made a socket of the first one's family. Now one socket takes both families, and
a thread looks names up. Looking up on a timer would be 800 queries a second from 12,000 agents at 30 s, so a name is looked up only while its relay is silent.
