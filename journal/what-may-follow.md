# A rise needs room for all that may follow it

Five known wrong answers were traced. In three the leader had counted only the likeliest course of a rise. The other two had been given the wrong cause, and are limits.

## A silent server may be slicing, or may not

Plan 92000062 was listed as a rise 0.4% over the book. That was only the first step of the breach: the server's whole pulse had no claim. It was sliced, was sent a resume as its agent
froze, and counted as running from then on. That is the worst case for the bound, and the best for the ramp.

The code had two part rules for this. One served only the timing of a lone rise. The other counted unheard servers only while others sliced too, and only if the ripple outgrew its room.
Both are replaced by one: the ripple's claim is the widest of three shapes, with the silent servers as the bound has them, with all slicing that may be, and with none slicing.
A bound over every subset of them was not taken. On the reference site it comes to 2.2 MW, twice the limit, so any cut would stop every recovery.

## Plan 92100089: half the site crashes, and then two leaders

It was listed as "12% over the limit under new terms", at 40.14 s. That moment was excused. The simulator had printed the steepest rise before excuses, and the true finding was at 44.51 s.
It now prints the one that it could not excuse.

Nine of 18 sliced servers crashed at 37.8 s. The leader saw them silent at 40.0 s and was deposed at 40.7 s. The next lasted 1.2 s. The third heard its servers out, and ordered shifts
in its very first round, at 44.12 s. No rise was ordered at any time. Only a leader can move slices, and agents cannot see each other, so no program fills a gap while there is no leader.
Slices that no loss of servers could unbalance would have to sum to the ramp limit, which is 1 MW of the reference site's 18.

Trying this with one steady leader showed a second case. 100 sliced servers, five neighbours crashed; the steepest rise in each 2.2 s, over the limit:

| power is back after | | | | | |
| --- | --- | --- | --- | --- | --- |
| 60 s | 1.52 | 1.92 | 0.81 | 0.34 | 0.59 |
| 3 s | 1.52 | 2.37 | 1.81 | 1.59 | 0.99 |
| 1 s | 1.91 | 1.92 | 1.81 | 1.45 | 0.41 |

A server that is silent with its switch on may be booting, or slicing behind a cut. To fill its gap in the second case would make the same beat. So the 4.4 s now count only time in which the gap could be known.
Inside the fault budget a failover still gets no extra time. What could be mended was the book, which had claimed 10.3 kW for such a beat of 18.6, and so could have ordered rises on top of it.

[Evening half way](silent-slices.md) between the two cases was found later, and halves such a beat where slices are fine. It cannot bring back the plain 4.4 s: plan 92100089 has no leader for most of them.

## Another scheduler's start

A grant may be used for 10 s, and had room for 0.3 s. A scheduler that used 9 s of grants at once rose at 4.2 times the limit, and 3.5 times across a failover.

| the claim lasts | grants in 10 s, where two fit in a second | |
| --- | --- | --- |
| 0.3 s | about 16 | wrong |
| the grant's life | 2 | right, and a backlog takes eight times as long |
| until meters show that much new load on free servers (chosen) | 7 | a start on a shared server shows nothing, and keeps its claim |

The first two counts are worked out, and the third is from the simulator. A word from the adapter that a job has started would be a little quicker, but a started job has not always risen.

## Rising to an eased limit

25 resumes were granted with 1.85 kW kept for failed caps, by the lasting chance of 0.6%. One round later the bound had added 8.9 kW of cover for them, by the first chance of 3.5%.
The site showed as at risk and paused six jobs. Raises now need room for the cover by the bound's own sums, under the level at which the leader would cut.
That alone starved a gang of six, which is launched all at once: the plan had made room for its level and no more, so the site sat 22% under its limit for ever. While a launch waits, the aim now leaves room for its cover.

32 random small sites, eased every 2 s, then showed a second cause. A window may use its 3% of slack only once it has been open for 3 s, and if it is long. Both were worked out for the part with one target,
so each amendment left a stub of the old part and a new-born one, and took the slack away from both. One site of 60 servers paused 16 as its limit was *raised*. Both now go by the whole window.

## The site that stayed 20% under its target

The guess was a gang at the head of the queue of raises. It was wrong: nothing was waiting. The scenario cuts off its four hottest servers as the leader is killed. Since `d22293c` a different four
are the hottest at that moment, and those had just been paused. The new leader counts them at their safe caps, 14 kW over their true draw, which is the whole gap.

It has to. The last leader may have resumed them just before the cut, and then every message that the new one gets is the same. `test_unheard_pauses.py` plays both.

| a way to tell the two apart | why not |
| --- | --- |
| ask both relays whether they held a raise | the fault budget kills a relay too, as this scenario does |
| log each resume before it is ordered | a commit and a list of servers in every round that raises, to save the work of at most 5% of the servers, only while a cut outlasts a failover |

No promise is broken, and no figure is wrong: status gives the bound and the estimate apart. It is now a stated limit.

## Two more, from the next whole run

- **Seed 37.** An order to save was lost with the relays, and its repeat came 1.2 s after its claim. A repeat to a rank that has not begun now claims again, as a repeated start always did.
- **Plan 15** passed the limit by 3% with one launch beside the slices. The ripple rose by 834 W more than its shape, which we put down to the servers' clocks. 625 W were allowed for those, as two deviations.
  That is right for one rise, but each period has dozens, and the errors stay. In 500 draws of the errors, some rise of the period passed two deviations in 95%, and three in 39%. It is four now, as for every other random effect.
