# Programmes, and orders that cannot be refused

## Selling a megawatt once

**Problem.** Where windows overlapped, the lowest target ruled. Two buyers who each bought half of the load were both told `kept`, with about half delivered.

| option | against |
| --- | --- |
| Let the target follow the sum of what is owed, moment by moment | A target would move after its acceptance, which [fixed-target](fixed-target.md) had just ruled out. Reasoned, not built |
| Add up all drops, with no names | A grid that sends a second, deeper event in place of the first would get both. It would also break every existing client |
| **Stack a drop on the most that other programmes are owed in its window** | A long drop that touches a short one gives too much for the rest of its window |

Three things that the plain rule got wrong, each found by working through a case before the code:

- Stacking afresh on every amendment makes an eased drop deeper. With 6 MW sold and 4 MW stacked on it, easing the 6 to 5 would move its target from 32 to 29 MW. So only what is newly asked for is looked at.
- An extension into another programme's window got the event's deadline to deepen, and sold those seconds twice. It now applies from the old end.
- Energy was claimed in order of acceptance. Two equal drops of one programme then took everything, and the second programme's report showed nothing. Each programme's deepest drop now claims first.

A hall's drop beside another programme's drop of the site has no cheap right answer, since the site's fixed target would absorb it. It is stacked on the whole of the site's drop, which is safe and is often refused.

The two new fields of a request are left out when unset. Clients of 0.4.0 refuse unknown fields, so a `null` in each status would have stopped their adapters.

## Mandatory orders

My first design kept `target_mw` as what was ordered, and added a `firm_mw`. Then the gate, the alarms, the relays' timers, the judge, the page and every older client would each have had to learn that a target may be no promise.
So the target is the firm part, and the deeper level is the new field. The governor gets a second, unpromised copy of the limit, which raises no alarm.

An order could override earlier promises, and in law it may. But the product would then accept a reserve and miss it by its own choice. So the gate bisects for the lowest level that harms none, and the answer names the promise that is in the way.

That first gave nothing for an order due in 3 s beside even a tiny reserve, since the gate charges so hasty a fall with the whole load at any depth. The deeper level now has a due time of its own.

On real processes with 12,000 servers and no faults, two drops of a fifth took 38.06 MW to 22.67 MW. An order down to 1 MW was then promised 11.56 MW, and got 9.19 MW. The difference is the cover for faults that did not come.

**Not built:** parking more jobs after a short deadline. They would have to run in order to save, above a level that is already promised. A fleet takes neither feature, and says so.
