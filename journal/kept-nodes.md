# Under a promise, a node keeps its unit and pattern

**Problem.** A pod was granted as a small unsliced tenant. Its arrival could then change its whole node's registration: to `never`, to a gentler pattern, or to another unit.
Four of a tester's scripts broke a promise in this way. In the worst, a reserve gave 2.4 kW of 32.3.

| option | result |
| --- | --- |
| Ask for the worst that the nodes could become | Not built. The node is unknown at the grant, so each gang's pod would count as a whole server, and most would wait for the length of a reserve. It does nothing for a gang that ends. |
| Keep every unit for as long as the gate is needed | The grant is then true by construction. Alone, it would leave each new gang unsliced on most of its nodes, for weeks under a standing reserve. |
| **Keep them, and ask before each change** | Chosen. Every 5 s the adapter works out the units that it would want with no promise. It asks for each that would gain power, naming its nodes as ones that can only be capped. |

All four scripts then passed, with every tiny pod granted. A change that loses nothing on any node needs no question while all promises are far off, since there is time to measure it.

What a pod can still thaw is its own gang, by allowing no slices, asking for gentler ones, or making it too large. The grant counts that gang.

**Cost.** A site that has sold its whole offer can spare no node, so its new gangs stay partly unsliced, and later pods wait sooner.
Until an upgrade to format 6 is finished, nodes cannot be named, and none is regrouped. The extra work in the adapter was not measured at scale.
