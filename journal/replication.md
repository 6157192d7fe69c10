# A replica that knows nothing of power

## The problem

A [fleet](../docs/fleet.md) needs a second replicated service. It needs all that a site's controller had round its leader: elections, snapshots, the calendar, forwarding, request lanes, calls that are decided once, tokens, members, and the rules for a leader that fails.

All of that was in one class of 575 lines, which also built the inventory, counted relays and probed stores. The ledger was one class too, so events could not be had without jobs.

## Options

| option | why, or why not |
| --- | --- |
| Copy the replica, and cut the copy down | Every later fix to failover or lanes would have two homes. Not built |
| Run the site's replica with no servers | Its leader waits for relays and stores, and resigns without them. Not built |
| A replica that is handed a service object | The service needs the node, the calendar, the log's `append` and the containing of errors, so each would hold the other. Every host would have two objects to call. Not built |
| **An abstract `LogReplica`** | A service supplies three members for its state machine and four for its leader. Hosts call the same methods as before |

`CommonHandler` and `MemberDaemon` split the requests and the daemon in the same way. The fleet's replica and its daemon are each under 100 lines.

The ledger now has an `EventBook` and a `JobBook`. The fleet keeps its events in the first, so it shares amendments, traces, figures, listings and statements with a site.

`replication` still imports the API's request types from `model`, because lanes and forwarding are by request. It imports nothing of `ledger` or `control`, and the import rules hold that.

A fleet's cluster is described as a `Site` that has only controllers. A type of its own would have been cleaner, but keys, certificates, first logs and the API server all take a `Site`, and read only its name and its nodes.

## How it was checked

Twelve simulated seeds gave the same fingerprints before and after the replica was split. The first try at that check compared two empty lists, because a sweep's summary has no fingerprints in it.

## What went wrong

The layouts of released formats named each struct by its module, so moving a struct made it "too new" for every older format. No two classes share a name, so they are now matched by that alone.
