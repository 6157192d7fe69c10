# One calendar for the cluster

**Problem.** Leases use no calendar, but windows must. If the leader's clock is stepped an hour
ahead, it ends the event at once and ramps back inside the window.

**Options.** Turning the window into lease time at acceptance protects that leader, but not a
successor whose clock is wrong. Logging the time left protects nothing through a long outage. Using
the median of the controllers' calendars protects against any minority, costs one small message from
each twice a second, and follows a real correction once most machines have had it.

**Chosen:** the median. A controller uses its own calendar while that is within 0.1 s of the median.
A late message can only make a peer look behind, so the largest of its last four offsets is used. A
dead peer's last offset still votes, so that with three members, one dead and one stepped, there is
still a majority.

**All at once.** On separate machines, stepping all five clocks 60 s ahead, as one bad time server
would, ended a window 25 s early (47% delivered). A leader that has begun to shed now keeps the end
that it first worked out, if that is later.

**Left open.** If most controllers' clocks are wrong before shedding begins, or the leader also
changes, so is the window. A client whose clock
is wrong names the wrong `start`.
