# Scheduled DSX targets in the log

## The problem

A reading of the manual showed that the DSX adapter acknowledged targets which only it knew of. While it was dead they did not start, and no verdict could show the miss. If its folder was lost, so were they.

## Options

None but the last was built.

| option | outcome |
| --- | --- |
| Book each target as an event, or the day as a schedule | Those can be refused, and DSX Flex has no refusal. A revision also needs 24 s of notice. |
| A standby adapter | It needs the targets in the log anyway, and both can be dead. |
| Log the adapter's whole state with each limit | It remembers 100 messages, so a sender that writes every 2 s would log some 15 KB each time. |
| **A plan of start, limit and time of ordering, beside the standing limit** | Chosen. A stream of targets with no end logs no plan at all. |

## Only lower limits start by themselves

The leader could end targets too. But a sender may extend a target while the adapter is dead, and the broker then holds that order. To raise the limit at the old end would bring back [a bug that broke a target for 31 s](bugs/dsx-restart-lifts-a-target.md). A target is a ceiling, so to stay low breaks nothing, and the alarm for a silent adapter sounds after 20 s. The price is the jobs' time until the adapter is back.

## No mark of what has been done

The leader takes a planned limit if it is lower than the latest, and the latest was sent before it was called for. A mark in the ledger was considered first. It fails when a higher limit is held up on its way, and arrives just after the leader has taken the lower one. By the time of sending, the lower one is simply taken again.

The adapter sees `by_plan` on such a limit, and so knows that it must end it, even if it slept through the whole target.

## Acknowledging

The broker sends only 20 messages that are not acknowledged. So a feed that is not booked counts as logged, or it would stop every other. While messages wait for the log, the broker may be building a backlog, so the adapter then raises nothing until it has caught up again.

The first form of this had a deadlock. A raise that had failed in an outage held back its acknowledgement until it was taken, and was not sent again until the adapter had caught up. A raise that waits is now in the plan, and that counts as logged.
