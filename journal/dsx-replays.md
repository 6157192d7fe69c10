# What a DSX message with a reused signature may do by default

## The problem

DSX Flex signs a message's data, and not its id or time. RS256 signs the same data alike, so a sender's second "no limit from now" and a replay of its first are the same bytes.
Release 0.6.0 obeyed every RS256 repeat. A test showed the result: a lift, a limit of 25 MW, and then the lift's data under a new id left the site with no limit.

## Options

No rule can tell the two apart, so each default is wrong for someone. These were compared by what goes wrong, and only the last was built.

| default | a replay can | an honest repeat |
| --- | --- | --- |
| `obey` | lift a grid's limit | works |
| `refuse` | do nothing | of a cut is dropped, so a promise is missed with no fault at all |
| `refuse`, once the sender has signed the same data in two ways | do nothing to a random signer's site | of a cut is dropped if the sender caches what it has signed |
| `lower`, refusing the whole message, as 0.6.0 did for ES256 | bring a lower limit back | of "25 MW from now" is dropped while a target of 20 MW is still to come, since it would raise that |
| **`lower`, taking the parts that raise nothing** | bring a lower limit back | of a cut works. Of a raise, it is refused and logged |

The first plan was only to change the default to the fourth row. Its dropped cut was rare under ES256, where few senders repeat, and would have been routine under RS256.

## What it costs, and what is left

A site whose sender repeats its lifts stays low after the second one, until someone lifts the limit or sets `obey`. That slows jobs, and neither loses work nor misses a promise.
A replayed cut does the same. Only `refuse`, or the broker's rules on who may publish, stops that.
