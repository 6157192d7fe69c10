# A mandatory order was promised nothing, or was turned away

**Found** by a model tester, on real daemons, with no fault. Beside any reserve an order's firm part was 0, where a refusal offered 288 kW. And once schedules held 2,000 intervals, an order got `over_limit`.

**Cause.** The firm part was put to the gate with the whole ordered level still attached. And orders shared their places with bookings.

**Fix.** The firm part is judged alone. Orders have 100 places that no booking can take. See [footprints](../footprints.md).

**Cost.** Up to 2,100 events can be live.

**Test.** `test_a_mandatory_order_beside_a_reserve_promises_what_a_refusal_offers`, and `test_bookings_cannot_take_a_mandatory_orders_place`, in `tests/control/power/test_footprints.py`.
