# One `event list` caused three elections

**How it showed.** A log held 200 half-hour events, each amended 900 times. A page of them carried all 180,000 sets of terms, and making it held up the heartbeats.
Status, which carries the last twenty events and is asked for every second, had the same cost.

**Cause.** A page was bounded in items, and an item only by the limit of 1,000 amendments.

| option | why not |
| --- | --- |
| shorter pages alone | status has no pages, and the whole list would still be 180,000 sets |
| drop old events' terms from the log | they are the proof in a report, and were confirmed as saved |
| abridge in lists alone | whether an event was cut back, and when its first terms ended, need a pass over all its sets |
| abridge, and also end a page after 30,000 sets have been read | chosen. The passes are over plain values, and only what is shown becomes a view |

The OpenADR adapter reads its parts from a list and needs all their terms, so it fetches an abridged live part again. The client's overlap between pages is now a tenth of the page,
where a short page would have advanced by one item.

**Cost.** A page of those events took 585 ms and 86 MB, and now takes 24 ms and 114 kB, for 33 of them. The chart shows only the newest 50 targets of an open event, and 5 of one that is over.

**Test.** `tests/control/requests/test_listings.py`.
