# Bounding what clients cost

Thirty clients paging `GET /jobs?limit=1000` on 12,000 servers caused 51 elections in one minute,
three urgent events were answered 5 to 11 s late, and a booked event was missed (38 MW against 14).
The [turnstile](api-limits.md) spaced requests out on the way in. But a read waits for a heartbeat
to confirm it, and then all that were confirmed together ran in one step. Faster views would only
have moved the number of clients that it takes.

## On the leader

Confirmed requests now wait in lanes. A tick runs one heavy request or 16 light ones, and only if
the power loop is not due; an event may go before the loop once. Each lane has a share of the
leader's time.

A lane must pay for its time, and the core reads no clock. The choices were:

| way | verdict |
| --- | --- |
| a table of costs by request type | wrong on a slower machine, and after any change to a view |
| infer it from the `now` of the next call | needs an extra tick for each request, and bills the lane for unrelated work |
| the host says when `tick` returned | chosen. The simulator says so too, from its modelled costs |

Strict priority among lanes was tried first, and starved. With every lane flooded, a turn of the
loop took so long that the event and status lanes were always ready again: in a minute, no read,
preview or change was served. Now events get every other step and the rest take turns.

A busy leader answers 503, not 429. The request may have run under an earlier leader, and 429
promises that nothing changed.

## Garbage collection

With the lanes in place, the old limits (2,000 at once in three lanes, about 6,500 connections to
each controller) still caused elections. Timing each step and each collection showed why:

| what stopped the loop | for | remedy |
| --- | --- | --- |
| a full collection, about once a second, walking the connections' objects | 0.3 to 0.5 s | at most 2,000 connections, and lower limits on requests at once |
| no collection, while the connections were being opened | up to 0.57 s | four TLS handshakes a turn |
| a full collection of 222,000 jobs (timed alone) | 0.14 s | jobs are not tracked |
| a snapshot of them, 80 MB (timed alone) | 0.10 to 0.14 s | bounded by the bytes of descriptions; controllers take theirs at different entries |

A wrong guess: making full collections twenty times rarer. Followers then stopped for 0.45 to 0.54 s,
since garbage had piled up: each failed `/metrics` scrape left about 100 objects in a cycle, through
`asyncio.gather`. The default threshold keeps the heap near what is live, so it stays.

With 2,274 connections a full collection still took up to 0.29 s on a busy machine, against an
election timeout of 0.3 s. With 1,474 it takes about half that, which set the limits.

Not built: HTTP in a process of its own. It would keep these pauses from the heartbeats but not from
the grid's request, which passes through the same server, so the limits would still be needed.

## Forwarding

A follower sends a request again every 250 ms, and the leader ran each copy: one drain was logged
three times. The leader now keeps each outcome until the follower says that it no longer waits for
it, and drops any copy older than that. A time limit would have been simpler, but a copy can be late
by any amount. A new leader knows none of this, so a change that is not safe to repeat goes to only one.

A page of 1,000 large jobs is 16 MB, which is more than a link's frame and backlog allow, and
heartbeats share that link. Answers over 128 KiB go in pieces, 3 ms apart.

## A site file that does not fit

A controller that cannot lead could simply never stand. But it may hold the only copy of an entry
among the survivors, and then it would vote for nobody else. So it stands 2 s late, and if elected
it commits one entry, which brings a quorum up to date, and resigns.
