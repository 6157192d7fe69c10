# A mandatory order kept jobs alive into a booked event

**Found** by a model tester, on real daemons, with no fault. A drop that was refused for a booking's sake was obeyed in full when it was sent as mandatory. The booking was missed at 140 kW against 95.

**Cause.** Each level was compared with an agenda that already had the order's firm part. That part promised nothing, but its window was lent to the jobs all the same, so the harm was on both sides.

**Fix.** An order with nothing promised and nothing pursued has no footprint, and the governor is not given it. Every level under that is then seen to do harm, and the answer says that nothing is shed, and for which event. See [footprints](../footprints.md).

**Cost.** Such an order gets nothing, for its whole window, where it got 100 kW. The operator can cancel the booking and send the order again.

**Also tried or weighed.** The order could take its power from the other jobs alone. That needs a floor and a plan that both leave the timed jobs at full speed, and the relays' timers too. It was not built.

**Test.** `test_a_mandatory_order_stops_no_time_limit_that_a_booking_counts_on`, in `tests/control/power/test_footprints.py`.
