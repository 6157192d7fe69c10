# An event left a gang half launched

**Found by.** an independent model tester of histories

**How it showed.** Two or three ranks of four ran, the rest were withheld while the limit lasted, and the rendezvous timed out.

**Cause.** A launch is one raise a server. The ramp and the limit cut the list inside a gang, a paused job lost its unlaunched ranks, and an
urgent event counted them at idle.

**Fix.** The rest of a launch goes before every other rise, its job is the last to be paused, and admission counts it as launched. Under a
limit a launch begins only if the whole gang has room.

**Test.** `test_an_event_leaves_no_gang_half_launched`.

**Cost.** None measured.

**Tried.** Priority alone left one rank of six out for good, because the limit had been accepted with those ranks at idle.
