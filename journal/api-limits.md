# Keeping a flood of reads away from the grid's requests

The API shares one event loop with the log and the leader's decisions. Rate limits alone cannot
protect it: real use is thousands of status reads a second, so the read limit (10,000 a second) has
to lie above what one core serves, and a refusal costs nearly as much as an answer.

What hurts is the length of one turn of the loop. With 1,000 busy connections a turn serves all of
them, and an event or a heartbeat waits for several turns. So each token and kind of request has a
turnstile that lets 16 through in a turn. The others wait on a semaphore, and since a client waits
for its answer before it sends again, they stop costing anything.

Measured with a stand-in controller that answers at once, 1,024 connections reading status without
pause, and 40 event submissions on a warm connection (a busy 32-core machine):

| through in one turn | reads a second | event, median / worst |
| --- | --- | --- |
| no limit | 7,220 | 65 / 92 ms |
| 16 | 6,503 | 6 / 9 ms |
| 4 | 5,866 | 4 / 4 ms |

16 buys most of the gain for a tenth of the throughput. In a first run with no limit, a client that
connected during the flood had no answer in 5 s; the cause was not traced.

Not built: a second process for the API. It would isolate the log fully, but adds a hop and a
daemon that can fail by itself.

## What fuzzing found

Hypothesis runs in the tests, on bodies, paths and queries. Schemathesis 4.32 ran once against the
OpenAPI description, with 3,006 cases and no 500 or schema mismatch. It reported four requests that
the schema allows and we refuse, which stay so: a `start` outside the years 2000 to 2999 (twice),
and a float where a count is wanted (twice). It also showed that one NUL byte in a header, with no
token, made aiohttp log a traceback. Those records are now dropped.
