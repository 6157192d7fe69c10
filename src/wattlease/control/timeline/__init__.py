"""Times each event. Nothing here changes a decision.

`marks` has an event's own times, and knows of no server. `watch` reads one table of servers, and
gives a `tally`, which is small and can be added to other tables' tallies. `keeper` joins them.
"""
