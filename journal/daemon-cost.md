# What relays, agents and guards cost

All on loopback, on a 32-core virtual machine under a load average of 16 to 27, so figures move by a tenth or more between runs.

## Waking costs more than the work

The first relay read its socket whenever it was readable, and took 10 to 11.5% of a core for 1,000 reports a second:
100 µs a report. Reports come evenly spread, so nearly each one had a wake-up to itself. Waiting after a small read
(`bench/relay.py`, 2,000 agents):

| wait | a relay's CPU | order to last acknowledgement, median / worst of 10 |
| --- | --- | --- |
| none | 10.0% | 61 / 71 ms |
| 5 ms | 8.1% | 46 / 75 ms |
| **10 ms** | 6.9% | 45 / 59 ms |
| 20 ms | 6.1% | 44 / 63 ms |

Orders do not slow down, as the socket is also read before each batch of pushes, and again at once after a large read.
20 ms saves little more, and is longer than the 12 ms for which a relay holds news. In a profile at 10 ms the largest item left
was `sendto`, ahead of the event loop; opening a datagram was a small part. So the relay stays on uvloop, and shares the controllers' link code.

Packed agents show the same. At 500 a process, 1,000 of them took 19% of a core, or 15% and 12% with turns
of the loop 5 and 10 ms apart (`Loop(grain_s)`). At 4,000 a process they took 8% with no waiting, but an order took 161 ms.

Both waits were later made longer: see [campus-speed.md](campus-speed.md).

## An agent's memory

The budget for agent and guard is 60 MB and 0.3% of a core (`bench/footprint.py`).

| how the site file is read | servers in it | resident, both |
| --- | --- | --- |
| in the process, then all but one server dropped, collected and rebuilt from bytes | 100 | 57.4 MB |
| the same | 12,000 | 61.5 MB |
| **in a forked child, which pipes back one server's part** | 120,000 | 50.4 MB |

Letting every object go was expected to be enough, and was not. The child also keeps the TOML and CSV code out of the daemon.
It still needs the memory for the whole inventory for about a second, at 120,000 servers.

CPU was 0.29 to 0.38%, of which an idle guard took 0.10 to 0.15%, though it wakes only every three seconds. That was the
meter's sampling thread; with that resting when unread, the two take 0.16%.
