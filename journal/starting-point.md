# Where the design started

These measurements were made before any of this code, with throw-away Python on loopback on a busy
32-core machine (median / worst of 10 to 20). That code is not in the repository. They are the
reason for the shape of the system. None includes consensus, wire delay or actuation unless it says so.

| option | result | what followed |
| --- | --- | --- |
| etcd 3.4.16, a lease and a watch for each of 12,000 nodes | order to last node 90-239 / 307-526 ms, on 4.6-5.3 cores; one run lost 1,745 leases with no fault | leases stay out of the log |
| etcd election, until the next write | 4.6 / 5.9 s by default; 1.9 / 2.1 s tuned | too slow for a 4 s lease |
| etcd, one member back on an old disk, the other holder down | an acknowledged write lost 3 times of 3 | the restart rule |
| PySyncObj 0.3.17 | never calls fsync; lost the same write 3 times of 3 | our own Raft |
| one controller, TCP and mutual TLS, 12,000 agents | order 239 / 267 ms; 48 / 57 s to reconnect after a kill | no connection for each agent |
| one controller, UDP | 12,000: 171 / 174 ms; saturated at 53,000 leases a second | not enough for 120,000 |
| relays of 1,000, UDP | 12,000: 28 / 31 ms on 0.5 cores; 120,000: 370 / 384 ms | relays |
| a forked process for each agent | 169 / 201 ms; 2.4 MiB each with asyncio, 0.7 MiB with epoll | a plain epoll loop |
| keyed BLAKE2s, HMAC-SHA256, Ed25519 verify | 0.5, 1.5 and 46 µs | symmetric keys |
| numpy water-filling, 40,000 jobs | 2.5 / 3.5 ms | plan afresh each round |
| worst GC pause, 120,000 objects | 53-186 ms; near zero after `gc.freeze` | arrays, not objects, for servers |

A sender also had to read between batches of about 64 datagrams, or it lost a quarter of the
acknowledgements. The relay's pushes are batched that way.
