# Failover and commit time

## Split votes

The lease must outlast a failover, so a second round of voting is dear. With pre-vote alone, two members
that time out within a round trip both gather support and both stand. Now a member that is polled
holds back for two heartbeats, and of two that are polling, the one with the worse log (then the lower
name) gives way. It does so once a term, or a member that can send but not hear would hold everyone back.

1,000 failovers of five members on the virtual network (`python -m bench.log`):

| one way | second terms, without / with giving way | worst, without / with |
| --- | --- | --- |
| 1 ms | 3 / 0 | 0.67 / 0.54 s |
| 10 ms | 25 / 1 | 0.92 / 0.73 s |

A member whose vote has not reached its disk neither stands nor supports anyone. Otherwise disks slower
than the timeout would start a new term before any vote of the last could be sent.

## One row a batch

The first disk had a row for each entry, and four or five statements for each write. At 1,000 entries a second the
median commit took 452 ms, and at 10,000 the backlog filled. The disk was not the cause: an fsync took
0.25 ms. Python's `sqlite3` gives up the interpreter's lock at every step, and a busy main thread
keeps it for 5 ms each time.

| 25 writes of two entries, from a thread | main thread idle | main thread busy |
| --- | --- | --- |
| a row an entry | 1.0 ms | 404 ms |
| one row, one statement | 0.8 ms | 6.8 ms |

So a batch is one row, and loading replays the rows. A snapshot writes the whole log as one row, and a
trigger deletes the rows before it. The price is that a missing last row cannot be seen. That is an
old disk, which the restart rule already handles.
