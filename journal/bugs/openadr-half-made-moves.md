# OpenADR: a refused modification left some intervals moved

**Found by.** The work on [the mending](../openadr-mending.md), which left it open.

**How it showed.** Two booked intervals were to move by 100 s. The second moved, the first was refused, and so was the second's way back.
The grid had optOut, and its old promise was not in the log. The same followed a death between the two moves.

**Cause.** A move both asks and gives up, and the API makes one at a time. Only the last such change is safe.

**Fix.** If there is more than one, each new window first gets a part of its own, which can be cancelled with no admission. Once all are in,
each old part moves to its window and the new one is cancelled, so ids are kept as the manual says. If that move is refused, or the window
is about to begin, the new part stays instead.

**Test.** `tests/adapters/openadr/test_mending.py`: `test_no_booking_moves_while_another_move_can_be_refused`, and the two after it.

**Cost.** The old and the new intervals must be feasible at once. Each moved interval leaves a cancelled part in the log, and takes three
calls for one.

**Tried.** Keeping the new parts is simpler, but the manual promises that an interval keeps its id. Making the last move directly saves a
part, but then the parts' labels cannot say whether the modification was whole.

A modification that was made but unanswered when the next was refused stayed open until [openadr-answer-first](../openadr-answer-first.md), which built what was rejected here: give nothing up until the server has taken the optIn. A server that takes no
answers would then keep the site shed after the grid had shortened or eased its event, which is likelier than this bug. Nor would it be
complete: our answer can cross the next modification on the way, and a change that deepens and shortens a window cannot always be split.
