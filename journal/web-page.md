# The page: polling its own controller, and what the screenshots changed

**Failover.** The page could ask all controllers, as the client does. That needs cross-origin access,
a wider content security policy, and a browser that has accepted each certificate. Any controller
already forwards reads to the leader, so the page asks only its own. If that one dies, the banner
links to the others, whose addresses it fetched at sign-in without a quorum.

**Polling, not a stream.** Each answer is a linearizable read whose age counts from the asking, so a
silent connection cannot look fresh. At 12,000 servers it costs 38 kB a second, and the medians were
6 to 12 ms a read.

**uPlot** is one 51 kB file that runs under the strict policy, and is small enough to go inside each
report, so the page and the report share one piece of chart code. Racks are drawn on a canvas.

Tests passed before any of these were seen in screenshots:

- The power line ran through the target's label. Labels now stand in the margin.
- The leader's reasons for five offers took five lines each and pushed the racks off the screen. They
  are folded away, and a bar shows each offer.
- After using the form, the banner had scrolled out of sight when the controller died. It now sticks.
- Counts in a stale panel's heading kept their colours.

The live test found that only the 50 costliest jobs could be seen, so the list has pages.

## What the page said that was untrue

Use as an operator found a dozen false statements, though each figure had come from the API unchanged.
Most had one of three causes: an answer was read for less than it said (`result` is `accepted` for
ever, whatever `state` is), text was written once and never again (a rack's figures, "Accepted"), or
the page took the event's newest target for what is owed now. Text about an event is now made from the
latest status, in `terms.js`.

**A lost answer.** The id lived in the form, so a reload or an edit made a second event.

| option | why not, or why |
| --- | --- |
| look the id up, and free the form if it is not found | "not found" proves nothing: the request may still be on its way |
| block the form until the same request has been answered | the operator would have to send an event that is no longer wanted |
| store the request before sending, and hold the form to its id | chosen. The cluster makes one event for an id, whichever copy comes first |

Storage belongs to one origin, and the likeliest way to lose an answer is that the page's controller
dies. So the links to the other controllers carry the request with the token.

**Half a date.** A `datetime-local` field that is partly filled has an empty value and fires no input
event, so it passed for "now". Only `validity.badInput` shows it, so Submit reads the form again.

**Remembering a bad window.** The log's verdict is the record, and every tab gets it. But it is written
every 4 s, which left a green gap after an excess or an outage. So a tab remembers an excess that it
saw, and holds amber for 6 s after a gap. It does not remember the gap itself: a laptop that slept says
nothing about the cluster.

**Links to live controllers.** Asking them would need a wider content security policy, and an
unaccepted certificate looks the same as a dead controller. The page goes by the last status, and puts
past leaders last, since a successor takes two election timeouts to call one silent.
