# One refused subscription left the DSX adapter deaf, and healthy

**Found by.** a model tester, on real daemons

**How it showed.** Eight orders for 60 kW left the site at 90 kW, and no alarm was raised.

**Cause.** A refusal was only logged. The check-in went by the connection alone.

**Fix.** It subscribes again each second, and checks in only while it hears every sender. A tester found that an adapter which had never checked in then raised no alarm at all, so it always checks in until the cluster knows of it.

**Test.** `test_a_refused_subscription_is_asked_for_again_and_counts_as_silence` in `tests/adapters/dsx/test_broker.py`.

**Cost.** A sender that is listed but never granted keeps every limit from rising, under the alarm, until it is taken off the list.
