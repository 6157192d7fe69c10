# Splitting a server's cap over its chips

The leader takes a server to draw the lower of its want and its cap. With limits on each chip that is
true only if each gets watts it can use.

Take two CPUs (175 to 350 W) that draw 80 W each, four GPUs (200 to 700 W) that want all they can
get, 540 W for the rest, and a cap of 3,200 W. These are computed with `split`, not measured:

| split | each CPU | each GPU | cap left unused |
| --- | --- | --- | --- |
| the same share of each chip's range | 287 W | 521 W | 415 W |
| recent draw first, then the rest (chosen) | 175 W | 578 W | 190 W |

The first holds the GPUs back by a further tenth for the sake of idle CPUs. A loop that moved watts
several times a second would win back the last 190 W only by letting the limits add up to more than
the cap, and the agent's and guard's loops would fight, so it was not built. The price of the chosen
split is that a job whose work moves from GPUs to CPUs waits up to 30 s for its watts.

GPUs of one server all get the same limit, since a job runs at its slowest one's speed.
