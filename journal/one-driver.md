# One driver for three back ends

The local drill, the drill on separate machines and the simulator each had their own code for events, offers, cancels and faults. They had drifted: with no known leader, a fault for the leader waited in the simulator and hit nobody in a drill. Reserves would have had to be written three times.

## The driver

| option | why not, or why |
| --- | --- |
| run the simulator on an asyncio loop with a virtual clock | a task starts a turn after it is made, which reorders the queue, so every stored seed and plan would change meaning. Not tried |
| callbacks everywhere, as the simulator had | "send, wait, take the offer, wait, cancel" becomes five functions, and a real fault's begin has to be awaited before its end |
| coroutines that await only the back end | chosen. The simulator steps them from its queue in about 20 lines, and starts each at once |

The fingerprints of seeds 1 to 40 were the same before and after, and the 40 runs took 104 s of CPU before and 102 s after. Keeping them shaped two details: a fault's end and the next status read are slept for, not waited until, since `now + (t - now)` is not always `t`; and the back end gives the random stream for victims, since the simulator has one for all faults and a drill one for each.

It did not make the rig smaller. The interface and the two schedulers are longer than the code that was repeated.

## The fault gate

Links, datagram endpoints and shard channels each asked a gate about every message, through a parameter that only drills set.

| option | why not, or why |
| --- | --- |
| network namespaces and a packet filter | needs root, and `make demo` must not |
| proxies on loopback | under TLS a proxy cannot lose one message of a link, which the gate does; and it would carry every datagram of 120,000 agents |
| subclasses in the rig, handed to the daemons | chosen. The faults are the same, and the product has no branch for them |

Only the last was built. The price is that the rig overrides private methods. Each override calls `super()`, so mypy reports a rename. My first version gave agents the whole set of classes, and a test caught that this made every agent import asyncio.

## Shared arithmetic

The import contract covered only `checks/`, and allowed the model. Through the model, the lease audit took its deadline from `Timing.self_cap_s`, and the simulator's checks took the 3% slack, the 5% budget, the safe cap and the failover time. A mistake in any would have moved the limit with it. They are now worked out again in `promised.py`, and a test looks for any use of the model's derived figures.

## The pipe

`multiprocessing.connection` now frames the orders. Its process pools do not fit: a helper needs a session of its own, sends notices unasked, and must clean up after its parent is killed. Sending is on a thread, since two large messages that cross would block both ends.
