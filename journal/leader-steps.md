# The leader works in steps, and planning is one of its own

## The problem

A round sent, logged and answered from wherever it happened to be, and planned in the middle of all that, on the loop that serves Raft and the API.
At 240,000 servers one round could outlast the election timeout. Flags were set on parts from outside, three callbacks were assigned after construction,
and a `Limit` was both a promise and a scratch pad.

## Where to cut

| what leaves the loop | against |
| --- | --- |
| the whole round, with all of its state | requests change that state between rounds: commitments, Slurm's grants, saves. Each would have to be merged into the result, or void it |
| the governor, with the ramp's book | Slurm's starts claim room in the book at any time, so there would be two books |
| **only `plan`: a view and limits in, lowerings and wanted raises out** | the look, the book, the jobs and the record stay on the loop |

The third was built, and the others only reasoned about. What planning carries from round to round goes in and out as a value.
At 150,000 servers `plan` was 51 ms of a round of 144 on a busy machine. So this takes a third of the round off the loop, and the look and the record are the next candidates.
The daemon still plans in line: eight seeds kept their fingerprints through the change.

## When a late plan is stale

| rule | outcome |
| --- | --- |
| void it after any change to the ledger | rejected on paper: on a large site some job ends in nearly every round, so nothing would ever be raised |
| let a new request supersede the plan under way | rejected on paper: a stream of requests would starve planning, and to apply both plans would shed twice |
| **one plan at a time. Lowerings always go. A raise goes if the limits are the same, the plan is under 0.1 s old, and its unit's servers have the same job, orders and version** | built |

`wattlease simulate --late-plans` pickles each input and result, and hands the plan back 1 to 50 ms later, or one time in fifty up to 300 ms later.
Seeds 92000001 to 92000060 had no violation and no miss, in 306 accepted events. One test keeps an event with every plan made in a real second process.

Two things are left for whoever moves it there. The cost of sending a view was not measured, and it includes the inventory, which should go once a term.
And what the view has worked out in one process is not there in the other.

## Effects as values

Parts put messages, entries, replies and switch commands in an outbox. `append` used to say at once whether the log had room. It now has a `dropped` function, which five callers need.
An entry still carries a function to call when it is applied, so `StepEffects` cannot be pickled, and does not need to be.

Deferring the entries brought one bug, which a second reader found. An entry that could not be read back used to fail only its client's request, and now failed the leader.
The client's retries would have done the same to each successor. Such an entry now ends only its own request again.

## A wrong turn

While an acceptance waited, the leader looked every 12 ms even if nothing had been heard. It now looks when an acknowledgement has come, or after 0.1 s.
That first left an event shown as holding for 0.1 s past its end, while a hopeless extension waited to be refused. A test caught it, and running out of time is now a reason to look too.
