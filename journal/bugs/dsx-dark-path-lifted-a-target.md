# A DSX target ended on time though the broker held its extension

**Found by** a model tester, on real daemons.

**How it showed.** The path to the broker went dark just before a target's end, and the sender extended the target. The adapter lifted the limit, and the site drew 96 kW under an order of 60 for the whole outage.

**Cause.** The adapter counted as caught up until MQTT's keep-alive failed, up to 10 s later.

**Fix.** A rise needs word from the broker since the present target began: a message that was sent since, or a round trip that began since.

**Cost.** A target ends one round trip and up to 0.1 s later.

**Test.** `test_a_round_trip_is_made_before_a_target_ends` in `tests/adapters/dsx/test_broker.py`, and `test_a_target_ends_only_once_the_broker_has_answered_since_but_a_message_needs_no_answer` beside it.
