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
