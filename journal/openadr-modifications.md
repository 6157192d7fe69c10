# A grid's modification amends our events

## The problem

Each modification was submitted as new events, and the old ones were then cancelled. A four-hour
event that the grid cut to end in a second needed a new deadline, which had passed. So the answer was
optOut and the four hours stood. A change that was accepted split one event over two reports.

## Sources

We could not open the profile's full text. Its conformance rules are quoted in the tests of two
other clients and of openleadr, and we took rules 6, 8, 12, 18, 22, 30, 42, 47, 48, 58, 61, 65 and 66 from there, most in
their 2.0a wording. The forms of each field come from the 2.0b schema that openleadr ships.

## Options

| option | why not |
| --- | --- |
| keep replacing, and treat a shortening as a special case | an extension or an easing can be refused in the same way, and reports stay split |
| amend by interval number | a server may restate an active event from now, or drop the intervals that are past, so numbers shift |
| work out the wanted windows, and match our events to them by time | chosen |

The same matching then serves a modification, an event first seen late, the weekly renewal of an
open-ended event, and a lower priority that is cut and resumed. They differ only in the windows.

The API has no request that changes several events at once. [openadr-mending.md](openadr-mending.md) has the order that
makes up for it.

## Where the rules leave a choice

- **A late event.** Counting every ramp from when we see the event would always be feasible, but a
  slow poll would then make us late without our saying so. The grid's deadline is tried while it is
  ahead. Giving up only once it has passed would refuse an event seen 0.3 s before it and accept one
  seen 0.1 s after, so a refusal in the last 2 s also falls back to the rest.
- **A refused modification that also ends sooner.** The old promise is cut to the new end, since there
  is no event after it.
- **`startafter`.** The delay is seeded by the client's, site's and event's names, so nothing is
  stored. Ending one delay after a cancellation meets rule 65. Applied to `completed`, it lands on the
  event's own delayed end, which is rule 66.
- **Priority.** Rule 18 lets a client hold both of two overlapping events, but says that the higher
  supersedes. Holding both sheds more than asked when the higher is shallower, so the lower is cut.
- **Intervals that do not add up** break rule 8. Cutting them to a shorter active period is safe, but
  we do not guess what a longer one asks for.
