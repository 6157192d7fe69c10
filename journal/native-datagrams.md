# A native module for datagrams, and prompter relays

## The problem

Relays took 0.5 to 0.7 cores for each 10,000 servers, and the aim was 0.35. Once the leader had become quick, they and the rig's packed agents were also two thirds of the time to an acceptance.
[An earlier trial](relay-and-pack-cost.md) halved a relay's cost in C, but held the lease rules a second time and made every install need a compiler.

## Options

| what is native | |
| --- | --- |
| The whole renewal | The rules would be written twice, once in code that the simulator never runs. |
| The I/O, the cipher and a flat codec, with the rules in numpy | A trial gave 22 to 24 µs a renewal at 1,000 servers a relay, against 23 to 29 for the next row. The simulator hands a relay one report at a time, which numpy would make many times dearer. |
| **Only the I/O and the cipher** | Chosen. The C finds the end of a header, and knows nothing of the message. The wire is unchanged. |

| how it is shipped | |
| --- | --- |
| Built with wattlease if a compiler is there | The one wheel that operators copy to every machine would become particular to a processor. |
| **A wheel of its own, which `make` builds if it can** | Chosen. A failed build cannot fail an install. CI has it in two environments, and not in the third. |

The cipher is libgcrypt's, since Debian 12's OpenSSL has no GCM-SIV and `cryptography` exports none. One cipher is keyed anew for each datagram, so a peer costs 32 bytes of cache.
Nonces are drawn from the kernel for each batch, and never kept, so a fork shares none.

## What each change gave

`calm`'s 12,000 servers, with production agents, alone on a 32-core virtual machine, with the ramp limit raised a hundredfold. The leader already confirmed by a running sum, but had no ready ladder.
Each row is **one run**: 4 s at rest, 8 events of 6 MW in 1 s, and 4 events of the whole offer, timed as `bench/fanout.py` does. Differences under 10% mean nothing.

| | relays, cores | packs, cores | to acceptance, ms: median (range) | to the last agent, ms |
| --- | --- | --- | --- | --- |
| before | 0.59 | 1.58 | 74 (68-112) | 105-111 |
| batches, in Python | 0.54 | 1.65 | 83 (72-112) | 113-122 |
| native, and digests paced by the leader's answers | 0.38 | 1.44 | 67 (62-73) | 88-106 |
| the same, and the largest falls pushed first | 0.37 | 1.37 | 67 (63-92) | 83-104 |

Four more runs were disturbed by other tenants of the host, the first most:

| | relays, cores | packs, cores | to acceptance, ms | to the last agent, ms |
| --- | --- | --- | --- | --- |
| before | 0.74 | 1.95 | 178 (78-225) | 220-423 |
| all that was kept | 0.51 | 1.83 | 94 (75-144) | 118-200 |
| native alone | 0.55 | 2.01 | 113 (88-217) | 128-207 |
| all that was kept, with answers read after every 192 pushes, and the socket read every 100 ms at rest | 0.38 | 1.52 | 72 (66-84) | 111-142 |

So the native module has no clean run by itself for latency. For CPU it has: `bench/relay.py --grain-s 0.02` gave a relay 3.6% of a core before, 3.9% with batches in Python, and 2.5% with the module.

- **Digests.** A relay used to pass answers on when they paused for 1.5 ms, or after 12 ms. Under a large order they never pause. It now sends what it has whenever the leader has answered its last digest, at most every 1.5 ms.
  A fixed short period was rejected unbuilt: 12 relays every 2 ms is more than the leader can take.
- **Largest first** showed no gain. It costs one sort and was kept, since it cannot delay a sum of watts.
- **Reading answers between pushes** made the last agent later, and the acceptance no sooner. Not kept.
- **A core for each relay** (4,500 servers on 12 busy cores, five events each way, in turn) cut a relay's 800 pushes from 22-37 ms to 10-15. The last agent was no sooner: 52-82 ms against 44-66, since the packs then had fewer cores. Not kept.
- **4,000 servers a relay** cost 0.25 cores for each 10,000, as 1,000 a relay did in the same benchmark, and would make every order four times as slow. Not kept.
- Every packed agent's report looked for a file through `pathlib`. `os.access` takes 1.4 µs in a hot loop, against 4.4.

## What is missed, and the limit

Relays now take 0.31 cores for each 10,000 servers. The aim of 0.2 on large sites is missed.

So is the aim of reaching the last agent as soon as pooled etcd does, in about 29 ms. A push now takes 14 µs, of which 8 are the kernel and the cipher. A packed agent takes about 45 µs to obey one.
For 11,000 orders that is 0.65 s of CPU, or 20 ms if all 32 cores were used perfectly, before any answer and before the leader's own time. etcd's nodes only note the time.
On a real site each agent has a machine of its own, which leaves a relay's 14 ms for 1,000 pushes.
