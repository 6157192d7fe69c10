# A client that does not wait for a frozen leader

Time lost to a failover counts against an event's deadline, which can be one second. A killed
controller refuses connections at once. A frozen one accepts them and says nothing, and a cut-off one
holds the request for 1.5 s. A short timeout would abandon good requests on a busy leader, so the
client keeps its first try open and after 150 ms asks another controller as well.

From the fault to the next acceptance, median / worst, with 96 servers and three controllers on an
overloaded machine (`bench/api.py failover`; 4 runs without hedging, 10 with):

| leader | one try at a time, given up after 5 s | hedged after 150 ms |
| --- | --- | --- |
| killed | 599 / 670 ms | 468 / 597 ms |
| frozen | 5,042 / 5,046 ms | 430 / 635 ms |
| cut off | 1,587 / 1,589 ms | 507 / 583 ms |

With hedging, what is left is the election. For an event the wait is now 100 ms, which is what a drill's client is specified to do.

## Where hedging would do harm

- Under a burst of jobs every call takes longer than 150 ms, and hedging would multiply the load.
  So a controller that is answering our other calls is not hedged, except for an event.
- Idempotent is not enough. A frozen controller acts on its copy when it wakes, and a late
  `declare-dead` after an `undrain` could let a job run twice. Such orders go to one controller at a
  time, picked by a hedged probe. That narrows the window but does not close it: a controller can
  freeze between the probe and the order. The leader also refuses to declare a reporting server dead.

## Who sets `start`

If the client always filled it in, running a command twice with one `--id` would send two bodies and
get a conflict. If it never did, a failover would silently lengthen the deadline. The command fills
it in when it has made up the id itself. The Python client never changes a request.

## Handshakes

A flood of reads on a real controller gave 600 to 1,000 answers a second, against 6,000 from a
stand-in. The first guess was the quorum round for each read. A native profile showed 35% of the
time in TLS handshakes, since the flood was still connecting: with OpenSSL 3.0.19's default groups
here, one costs the server 3.1 ms, and with P-256 0.3 ms. Clients open new connections after a
failover, when the new leader can least spare it, so ours offers P-256. That gave 1,352 reads a
second. Sharing one status read among the requests of one loop turn then gave 2,229 (one run each).

## One implementation

The blocking client is the asyncio one on a thread of its own. Hedging needs several requests in
flight either way, and this keeps the rules in one place, where tests run them on a jumping clock.
