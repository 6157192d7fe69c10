# A drop counts from the low end of a doubtful baseline

**Problem.** [A baseline is a range](baseline-range.md) while servers are unread, and a drop was refused once its low end was further down than the fault budget explains. With a sixth of the servers silent nothing was on offer, though the rest could give over two fifths of the site's power.

I expected the two hard events of `outages` to fail for this reason, and neither did. Their faults begin 0.1 and 0.2 s before the request, when the baseline's seconds have all been read. The refusals came *later*: from 3 s into a cut, and from 2 s after a blip of 4 s. The second had another cause, seconds that no leader had recorded, so I gave both the same rule.

**Choice.** The stated baseline stays the likeliest figure, and the distance to the low end is owed as `fallen_mw`. Offers, amendments, programmes, schedules and reports already carried that figure, and a quoted offer already stood against its growth for 2 s.

The offer in 10 s, in kW, on 60 simulated servers that draw 366 kW, 20 s into a cut:

| servers silent | 0 | 3 | 6 | 10 | 20 | 30 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 233 | 229 | 215 | 0 | 0 | 0 |
| now | 233 | 229 | 215 | 164 | 87 | 12 |
| now, with `ride_through_s = 90` | 230 | | 188 | 152 | 62 | |

After a total loss of 6 s, a site that rides through offers 113 kW of its 230 after 2 s, 156 after 6 s, and all of it after 10 s. A loss of 4 s takes nothing off.

On real processes at 12,000 servers, `outages` accepted `blind-hall` in 1.3 s and reached its target in 0.8 s, from a baseline of 38.039 MW against a true 38.053. `in-a-blip` was accepted in 4.7 s.

| other option | why not |
| --- | --- |
| State the low end as the baseline | The baseline is promised to be the true mean to 0.5%, and the silent servers' jobs nearly always go on |
| Take off only the part that the budget does not explain | It has no step: with 6 silent, the offer dips from 198 kW to 170 and back to 191 as the doubt crosses the threshold. It would add 22 kW to every offer past that. But no reader could check the promise against the stated range. Not built |
| Pair each silent server's baseline with its own window, since one whose job has ended cannot also draw its cap | It would double the offer with a third silent, by arithmetic. It fails when another scheduler starts work there, or when a lapse is counted on. Not built |
| Narrow the doubt when a server returns with the same instance | It shows that the job ran, and not what it drew. Not built |

**Cost.** The silent servers most likely still draw, so the site falls by the doubt on top of the drop: 70 kW more than was asked, with a third silent. Three cases keep the old refusal, or promise nothing:

- A mandatory order cannot be refused, so with a baseline that is all guesswork, an order of 20 kW would have taken the site to its floor.
- Under `ramp_mw_per_min`, only the drop that was asked for may come on top of the limit.
- A fleet has its own rule for lost sites, and the two would count one site's load twice. I left it alone.
