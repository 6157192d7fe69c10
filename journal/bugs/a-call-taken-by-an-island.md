# A call was answered by a controller and a relay that reached no server

**Found** by a tester, on real daemons. A site had two relays. The leader and one relay were cut off together, as one machine can be, and the grid still reached them.
Its call on a reserve was answered 200, and nothing dropped.

**Cause.** A call was answered once half of the relays had taken it, so that a site with two could lose one. Half can be the lost one.

| option | trouble |
| --- | --- |
| Need most relays | With one of two dead and no leader, a call that works is never answered |
| Take half, if the relay has lately heard its servers | A cut that came just before the call passes |
| Take half, if half of the servers that it lowered have answered | Tried first. A second call in a firing lowers nobody, and the tester had one answered 0.3 s after a cut |
| Take half, if servers have been heard since it took this call: half of those lowered, or a quarter of all (chosen) | That answer comes one repeat later, 50 ms, or a quarter of a renewal later for a second call |

The cut-off controller now says nothing, and after 1.5 s `unavailable`. The client asks another controller after 0.1 s of silence.

**Test.** `test_a_call_is_not_called_taken_by_a_controller_and_a_relay_that_reach_no_server`, with cuts 10 ms and 8 s old, and the test of a second call beside it.
