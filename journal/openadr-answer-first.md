# OpenADR: nothing is given up until the grid has had its answer

**The problem.** The grid has optIn for 9 MW. Modification 1 moves and eases that, and is made in the log, but its answer is never sent. Modification 2 is refused.
The grid still counts on the 9 MW, and the way back needed admission, which could refuse. A second case showed while I worked on it: if an answer *fails*, nobody knows
whether it arrived, so there is no one set of terms to go back to.

**The rule.** `tighten` gives nothing up, the grid is answered, and `loosen` runs only once the server has taken that answer. Until then the log holds both sets of terms.

| option | result |
| --- | --- |
| keep the old terms' room in admission, and shed nothing for them | worked through, not built. It needs a second kind of limit in the schedule, a flag on amendments, a cancellation that keeps room, and one more revision for each modification. And it does not close the case: once an open window has been eased, power has risen, so the way back takes a deadline and can be refused. It also has to pick one set of terms after a failed answer |
| hold on for a minute at most | leaves the bug for any longer outage of the answers |
| hold both sets until the answer is taken | chosen. It needs no change to the log or the API, so it also works during an upgrade |

[I had rejected this](bugs/openadr-half-made-moves.md), because a server that takes no answers keeps the site shed. That is still true, but it costs only work, it needs a server that delivers
modifications and refuses their answers, and an operator can cancel. A booking costs nothing until it is near. The other objection was that a change which deepens and shortens cannot always be split.
Where the deeper target does not fit for the longer time, the window now gets a part of its own beside the old.

**What went wrong on the way.**

- I first booked every move twice. A resumption that only moves *forward* then left a cancelled part at each try, though it gives nothing up. Such a move is made directly.
- The list of moves was kept in memory, and was lost between the round that sheds and the round that answers, so ids changed. `loosen` now finds it in the log.
- Of 340 new drawn histories, one failed (seed 309). A restore freed the id of a part that the adapter had cancelled, the id was used again, and an operator's cancellation of it passed for our own. Using an id now clears that.

**Cost.** An easing comes one request to the server later, and one more read of the log. A single move takes three calls where it took one, leaves a cancelled part, and needs the old and the new time to be feasible together.

**Tests.** `tests/adapters/openadr/test_mending.py`, from `test_a_move_that_was_never_answered_is_taken_back_if_the_next_modification_is_refused` on.
