# The leader raised servers into the site meter's overhead

**Found by** a model tester, on real daemons. The lost phase was a stated limit of the manual.

**How it showed.** The meter showed 20 kW of cooling beyond 12 servers. In an event's window it stopped answering, and every controller restarted. The new leader gave those 20 kW to the servers, and the event was missed.
A meter that lost a phase in the seconds of a deep cut made the same false room.

**Cause.** The overhead lived only in the controllers' memory, and a leader that knew nothing took it for 0. A lost phase passed for losses that had fallen with the load.

**Fix.** From format 6 the overhead is in the log. A leader that has no figure at all raises nothing under a site's limit. While the site is held down, a reading that a lost phase could explain does not lower the overhead.

**Test.** `tests/control/metering/test_overhead_is_kept.py`.

**Cost.** One small entry whenever the overhead rises by 0.5% of the site's power, or falls by 1%. After such a restart the site is held up to 1.5% lower than it needs to be.
A site whose losses truly fall by a quarter of what is left gives that much more than it owes.

**Rejected.** Never to let the overhead fall during an event is simpler. But where losses are 30% of the load, every event would then give 30% too much.
