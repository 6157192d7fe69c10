# Confirming by a running sum

**Problem.** On starved cores a one-second offer was [refused when taken](late-confirmations.md), although power had reached the target. While it waited, the leader took a whole look
9 to 12 times, on the cores that the relays were short of. On ample cores the last of those looks stood between the last answer and the log, for 3 to 9 ms at 12,000 servers.

A throw-away trial had kept a tally of watts for each acknowledgement. Once in 104 events it confirmed an event that the bound put 2.5 MW short, in a run where leases lapsed.
It ignored all that changed after its round.

## Where the terms come from

| option | verdict |
| --- | --- |
| Watts from the plan, for each acknowledgement | The trial. It is a second model of a server, and knows nothing of lapses or restarts |
| The terms of the proposed orders, which the plan already has | My first choice, as it costs nothing. But by reading, they can be under the acknowledged terms that follow: a new cap makes an older, unproved one likely to fail again, and a job that is paused in a save still draws for the save |
| Use the sum only to decide when to look | Always right, but the look stays between the last answer and the log |
| **A look at forged reports, in which every order has been obeyed** | Chosen. No rule is written twice. It costs one look a round, made while the orders are on their way |

A report gets the forged term only if it is the report that was forged. One that is neither that nor the old one counts at the server's peak. So the list is of what is safe, and a kind of news that nobody thought of errs high.

A term depends on when the order was obeyed, since a cap falls for 2 s. The forged reports are dated a round ahead, and any that was obeyed by then gets that term. With one second to go, that gives away up to a tenth of each cap's drop.
So a second sum keeps about the least that a look could show. If that is enough and the answers have paused for 10 ms, a look decides.

## The check

The simulator takes a look that it does not keep at each confirmation, and fails if the sum is under its bound. Both leave out what new readings teach of meters' errors and jobs' draw: that is noise from look to look, and no sum can follow it.

For 60 random runs I also made that check at every addition, and server by server: 227 checks, and no term was ever under. The sum confirmed 51 of the 55 events that were shed first, and a whole look, with its own errors and ceiling, would have confirmed all 51.

## On starved cores it first made things worse, and then no better

`thin` at 7,200 servers, whole cluster on 3 cores of a busy machine, taking its whole one-second offer again and again. Old and new ran side by side.

| | offers refused | looks for each event | the leader's CPU in confirming |
| --- | --- | --- | --- |
| a look when the answers could be enough | 2 of 24 | 10 | 36 ms |
| the first sum | **8 of 24** | 14 | 105 ms |

A server whose answer is 0.54 s late counts as silent, and I had let any news of a silent server void the sum. So from 0.54 s on, the leader looked every 11 ms.
A server that is only late now has a forged term too. Until it answers, it also owes the gap that it leaves in the slices. A look that confirms nothing is not repeated for half a round.

With that, the sum refused 2 of 16, and so did the old code beside it. **So the sum does not end those refusals.** The guess behind it was wrong: the leader takes under a tenth of those cores while it waits.
The rest goes to the relays and to the rig's packed agents. A last pair, with the first shot and the relays' quicker pushes but no native module, refused 2 of 16 against the old code's 1. Its median answer took 557 ms against 682.

What would end them is to accept just after the deadline, from answers that are dated before it. That changes what an acceptance promises, and was not built.

## An earlier answer is not always lower

A sweep found a sum 10 W under its bound of 68 kW. One server's cap was still falling when it was paused, and its stop would not take hold before the deadline.
A look holds such a server at the level from which it obeyed. That is higher the sooner it obeys, so the forged report, dated a round ahead, was not the worst case. The term now includes the difference.
