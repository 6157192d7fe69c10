# Comparing with etcd

The targets were half of etcd's time to the last node, a quarter of its CPU, and half of its
failover time. They were set from a throw-away Python client. With a better client etcd is much
faster, and we compare with that.

## The client

`bench/etcd_nodes/main.go` uses etcd's own gRPC stubs. A Python client would have been the
bottleneck: it has to take 12,000 renewals a second and 12,000 events an order. It uses the streams
directly, because etcd's client library renews at a third of the lease and we wanted our own period of
1 s. etcd has five members, no TLS, and one key that every node watches, so an order is one put.
Our orders differ by server and are signed.

We used Debian's 3.4.23. The newest conda-forge build that we could install was 3.4.16.

## Orders and CPU

`python bench/fanout.py --orders 5`, on a 32-core machine with a load average of 30 to 90:

| etcd's nodes | put to last node, median / slowest | members' cores |
| --- | --- | --- |
| a connection each, to the leader | 134 / 413 ms | 7.2 |
| a connection each, over all members | 138 / 211 ms | 9.2 |
| 1,000 to a connection, to the leader | 25 / 28 ms | 1.4 |
| 1,000 to a connection, over all members | 29 / 37 ms | 5.9 |

No lease was lost. Only the first two can be deployed as they are. The last two stand for a proxy
in front of each 1,000 nodes whose work is free, while our relays' work is counted. The benchmark
reports our figure against the best of each pair.

Ours used 1.0 cores in the same run. Its first time was 997 ms, which was the benchmark's mistake:
it counted caps from later rounds of feedback as part of the order. Timing only the pauses gave
271 ms, of which 29 ms passed before the first agent acted. Our agents are Python, 500 to a process,
and etcd's nodes are goroutines, so this figure includes more of the harness than etcd's does.

## Failover

The first experiment had tuned etcd at 1.9 s. A writer that asks every survivor each 20 ms, and does
not wait for tries that went to the dead leader, gets through in about one election timeout. Our
client hedges too, so that is the fair comparison. Medians, from `python bench/failover.py`:

| run | leader | ours | etcd |
| --- | --- | --- | --- |
| first, 3 faults each | killed | 766 ms | 277 ms |
| | frozen | 1,001 ms | 254 ms |
| second, 4 faults each | killed | 261 ms | 294 ms |
| | frozen | 630 ms | 263 ms |

The machine was busier in the first run. Before the second, followers began to stand as soon as the
leader's connection closes. A booked event, which is only a write, was accepted 45 ms sooner than one
that is shed first, so nearly all of our time is the election. A frozen leader closes nothing, and
our timeout of 300 ms is already longer than etcd's whole failover.
