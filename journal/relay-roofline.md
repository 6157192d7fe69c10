# The least that a relay can cost

`gigawatt`'s 150 relays took 5.25 cores, against a target of 3. That is 35 µs a second for each server, against 20. The target is still missed, and no change was kept.

Figures are from `python bench/relay.py --agents-per-process 8000 --grain-s 0.02 --seconds 12`, at rest, with the native module, on two cores of a busy AMD EPYC virtual machine.
Versions ran at the same time on the same cores. Differences under 3% mean nothing. The benchmark now has the links of four followers, as a real relay does.

## Where it goes

A relay of 1,000 servers takes 29 to 33 µs a second for each.

| by `perf` | share | µs |
| --- | --- | --- |
| the kernel: sending, with loopback's delivery | 21% | 6.5 |
| the kernel: receiving, waking and TCP | 12% | 4 |
| the interpreter | 46% | 14 |
| the cipher and the rest of the native module | 5% | 1.5 |
| msgpack and `struct` | 5% | 1.5 |
| the loop, numpy, TLS and libc | 11% | 3.5 |

A relay of ten servers takes 8.8 ms a second, and 6.7 ms with no followers. So about 9 of the 31 µs are for being a relay at all: twenty polls, four digests and fifty keep-alives a second.
The other 22 are for the renewal.

The kernel, the cipher and the codecs come to 13.5 µs. That leaves 6.5 of the target for what now takes 17.5, the lease rules among it.

## Each change by itself

| change | two runs | on the branch `relay-cost` |
| --- | --- | --- |
| a renewal's lease is built in one call, from the report in hand | -1%, -2% | f80010f9 |
| the core has slots | -3%, -4% | e52c837b |
| an agent's address is not swapped for an equal one | -2%, -3% | 3ad46030 |
| the native module parses fewer formats, and asks a socket for its descriptor once | 0%, -8% | 1c1489d8 |
| a tick sends its leases itself, which saves a turn of the loop | 0%, -3% | 2546adfe |
| **all five,** in five runs | **-6% to -10%** | |

I expected 20 to 25% of them. The profile is flat, and its peaks look like first touches of a server's state, which fewer instructions do not help.
With all five, an order reached its last agent no sooner: 166 ms against 164. They would leave `gigawatt` at about 4.8 cores, and they have been through only this benchmark, not the tests.

## What would reach the target, and its price

| | µs a server | why not |
| --- | --- | --- |
| 2,000 servers a relay (`--per-relay`) | 24 | An order or a firing takes twice as long to leave a relay |
| 4,000 | 21 | Four times as long: at 14 µs a push, 56 ms for its own servers, of the 100 ms that admission allows a whole trigger |
| 4,000, with all five changes (one run) | 19 | The same |
| all five, and the socket read every 125 ms, not 50 | 24 | Readings are dated by their arrival, and news waits longer |

Only larger relays get there. They would need the time allowed for a trigger to grow with the relay, which lowers what quick reserves can sell. That is a poor trade for two cores on a site of 150,000 servers.
