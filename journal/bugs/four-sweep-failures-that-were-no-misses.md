# Four failures of a sweep that missed no promise

**Found by** sweeps. Each was read in its trace. No code or check was changed, so such runs still count as failures.

| plan | finding | what the trace shows |
| --- | --- | --- |
| `reserves` 381477037 | a reserve was not held to its end | Both relays were stalled for 11 s, and the frequency fell in that time. The budget has one relay, and leases had run out, which guarantee 7 excludes. |
| `plain` 249064222 | a cap outside any footprint | A measurement's pause had passed the gate, and the gang had yet to reach its step. The next leader capped it, and resumed it under that cap. The dip was less than the pause's. |
| `mixed` 381476757 | a baseline's range was too wide | The baseline began as maintenance ended. The request was refused, and told to ask again. |
| `mixed` 134276245 | a standing limit was refused with no floor | A booking needed jobs to run until then, and was at risk. The likely cause is that no floor could be borne beside it. |
