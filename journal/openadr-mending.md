# OpenADR: tighten, read back, and only then loosen

The grid had optIn for cuts that were not held. Each cause was a guess standing in for the log: that a change asks only more or only less,
that the same amount is the same promise, that a finished event stays finished.

**The rule.** Every round reads each event's parts. optIn is sent only when they cover each window in depth, start and end
(`Pair.covers`). All events commit what they ask before any gives something up.

| step | why |
| --- | --- |
| new parts, then amendments that only ask more | these can be taken back without admission |
| amendments that ask more and give up, the latest first | the part that is in force goes last, so it is never eased and then restored. The others go in two halves where they can |
| the read-back, and one more try | `within_s` counts from the call's arrival, so a slow call makes a target late |
| easings, endings and cancellations, after every event has had its turn | an event that resumes is in the log before the one that replaced it goes |

**What is remembered.** The log as the last round left it, to skip work. Any sign that it has gone back, or that a late call of ours has
reached it, discards that. An event is watched until the latest end that any of its parts has ever had, and the whole log is read at each
request for the server's list. An operator's cancellation is read from the log, and also kept in memory, since a restore may lose it.

**What the log has to say.** An amendment's attempt names its modification, so a new adapter can tell what stood before it. The attempt also
shows which token names are the adapter's, so any other name on a cancellation is an operator's. A new token may cancel before it has
submitted anything, so an empty amendment goes first.

**The test.** `test_histories.py` draws modifications, priorities, cancels, restores and the adapter's death after any call. With the adapter of
0.3.0, 28 of its 60 seeds fail: on restores, operators' cancels, late resumptions, and events with optOut that replace others.

**Rejected.** A move cannot go in two halves: the first would cover the whole gap, and a site would shed for a day if the adapter died
there. Holding a cancelled event until the other has resumed would outlast the grid's cancellation by up to a ramp-up period.

**Left.** Several moves [are booked twice first](bugs/openadr-half-made-moves.md). If a way back is still refused, the grid is
told, and it is tried again. If the adapter dies after making one modification and the next one it sees is refused, the first one's amendments
stay. Until format 4 is in use attempts are not logged, so a new adapter takes back no amendment, and may take a new token's cancellation
for an operator's, which gives optOut.

**Cost.** A cancelled event is read once a round until its old end. A restarted adapter may add one revision to an event that it cancels.
A resumption can leave up to four refused parts in the log. One event's first answer waits until the others have tightened.
