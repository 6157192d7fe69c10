# TLS 1.3 under the pair keys, and AES-GCM-SIV

A capture of a small cluster's loopback held a job's command, environment, output and checkpoint, all four in the clear
(`tests/runner/test_capture.py`, run on 0.1.0). Links and stores each had a handshake written here. Every pair of nodes already
shared a key, and 12,000 key folders should not have to be issued again.

Figures are from a shared 32-core AMD EPYC virtual machine, with other work running.

## Streams

Three were built. Commit 117ea4e, "Try Noise and the standard library's TLS for streams", has the other two and the comparison.

| three runs each | a handshake's CPU, both ends | a 100-byte frame | 1 GB to two stores | library |
| --- | --- | --- | --- | --- |
| Noise NNpsk0 | 0.37 to 0.40 ms | 4.7 to 4.9 µs | 1.58 to 1.72 s | `noiseprotocol`, last released in 2020 |
| TLS from `ssl`, on OpenSSL 3.0 | 8.0 to 8.2 ms | 4.2 to 4.3 µs | not run | Python's own; it reads keys only from a path |
| **TLS from pyOpenSSL** | 1.9 to 2.0 ms | 12 to 13 µs | 1.62 to 1.63 s | kept with `cryptography`, on the same OpenSSL |

Noise is the quickest, and fits pre-shared keys best. It lost because nobody keeps its library. Neither TLS library takes a pre-shared
key on Python 3.11, so each end derives an Ed25519 key from the pair key and pins the other's. Certificates from the cluster's
authority were not built: they would need every folder issued again, a rotation of their own, and right clocks.

A name in TLS's own SNI would have saved the hello in front of it. The hello stays because a hash in it lets a listener refuse a stranger before any
public-key work.

## Datagrams

A counter as nonce would need a disk that can be trusted, and none is. So nonces are random. A relay answers replays too, so an outsider can make it
spend them; GCM-SIV bears that, and a repeat shows only that two messages are equal. Sealing 90 bytes took 1.3 µs with it and 0.9 µs with GCM or
ChaCha20-Poly1305. Making the cipher anew for each datagram costs 1 µs more, and saves 1.3 kB a key. The table below has that design. It was dropped
when `fast` took 89 ms to accept, against 69 ms before encryption: an order and its answer pass through four ciphers, and 5 MB a relay is nothing.

## What it costs

Before and after were run in turn, three times each; the table has each run's figure.

| | before | after | `bench/` |
| --- | --- | --- | --- |
| a datagram at a relay, µs | 1.4, 1.4, 1.4 | 3.4, 3.5, 3.4 | `wire.py` |
| a datagram at an agent, µs | 1.4, 1.4, 9.9 | 3.4, 3.6, 3.3 | the same |
| a link's setup, ms | 0.20, 0.20, 0.20 | 2.2, 2.3, 2.2 | the same |
| a relay, % of a core | 3.3, 3.1, 3.2 | 4.0, 4.7, 4.2 | `relay.py --seconds 6 --pushes 6` |
| 1,000 packed agents, % of a core | 10.4, 9.1, 9.8 | 12.6, 11.7, 11.7 | the same |
| an order to 2,000 agents, ms | 28, 28, 28 | 42, 43, 43 | the same |
| 1 GB to two stores, s | 1.11, 1.22, 0.99 | 1.63, 1.62, 1.63 | `checkpoint.py --gb 1 --repeats 3` |
| leader killed, to a confirmed shed, ms | 160, 147, 98 | 162, 161, 141 | `failover.py --no-etcd --faults 3` |
| leader frozen, the same | 531, 449, 475 | 459, 504, 490 | the same |
| small checkpoints a second, one run | 1,244 | 460 | `manifests.py` |

**The last row misses the aim of 1,000.** Each shard opens two connections, and each is a handshake. With Noise between agents and stores, one run gave 960.
A site of 12,000 one-server jobs that save every half hour needs 7 a second. A later run, alone on another machine, gave only 121, with the stores on 5.9 cores. That was not traced.

A large checkpoint first took 2.1 to 2.4 s, as one thread read, hashed and encrypted both copies. The size of a frame made little difference. A thread
for each copy gave only 1.9 s, since pyOpenSSL wrote one 16 KiB record a call and the threads queued for the interpreter. Turning partial writes off gave the rest.

The agent grew by 11 MB, which put it and the guard at 62.5 MB, over their 60. The guard was loading the system's OpenSSL through `hashlib`,
for nothing; without that they take 58.7 MB.
