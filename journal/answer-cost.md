# What slices added to an answer

A one-second offer is taken with two requests, a refusal and an acceptance, and the second must be confirmed inside the same second. On 8-core machines,
where the simulated servers share the cores with the leader, `rated` refused its own offer in one run of five, and so did `real`: the confirmations came too late.

I profiled the leader in `rated`. Under cProfile a request took about 100 ms and a round 44 ms. Two things stood out.

| change | gain by itself |
| --- | --- |
| Lay out no parking for an event that is due before any parking could end | about a third of a refusal's time |
| Take each job's own ripple from the eight bends of its pattern, and not from every slot of the period | 13.2 ms to 2.3 ms, at 4,000 jobs |

With both, and with other changes that landed meanwhile, those machines kept 20 offers of 20. One shortened run on a larger machine was refused in 115 ms,
accepted in 239 ms, and at its target in 0.33 s.

## What is left

This is far from the limit. One pass over 12,000 servers' arrays takes well under a millisecond, and an acceptance needs only one trip to the agents and one synced write.
I did not divide the 239 ms between the leader, the relays and the packed agents. `firm` was still refused once on an 8-core machine, after 964 ms. Only a reserve that is
agreed beforehand would take the confirmations out of the second.
