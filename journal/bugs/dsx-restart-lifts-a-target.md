# A restarted DSX adapter lifted a target that had been extended

**Found by.** a model tester, on real daemons

**How it showed.** The sender extended 60 kW while the adapter was down. On its return the adapter lifted the limit, and set it again 0.2 s later with a new deadline. The site was over for 31 s, at up to 96 kW, and the verdict was `kept`.

**Cause.** The adapter acted on its saved schedule as soon as the cluster answered, before the broker had delivered what it held.

**Fix.** No limit rises while the broker may hold a message. That covers a lost connection as well as a restart. Lower targets never wait.

MQTT 3.1.1 has no mark for the end of a backlog. The answer to a subscription is none, since a broker keeps only some 20 messages in flight and sends more as they are acknowledged. A marker of our own would need a topic that the bus does not grant. So the backlog counts as over after a whole second, and then a round trip, with no message that is dated before the connection. New messages do not prolong it, or a busy sender would. A tester found that refused messages, which have no time, prolonged it for ever. So it now lasts 15 s at most.

A broker that pauses for over a second within its backlog defeats this. So does a link that has stalled and is not yet known to be dead, for up to 10 s.

**Test.** `test_an_extension_behind_a_backlog_is_heard_before_the_old_end_is_obeyed` in `tests/adapters/dsx/test_broker.py`, on a real broker, and `test_no_limit_rises_while_the_broker_may_hold_an_extension_but_one_may_fall` in `test_adapter.py` beside it.

**Cost.** A limit rises about 2 s later after a connection is made. While the broker is down, a target that has ended is still held. The cluster's alarm for a silent adapter shows that.
