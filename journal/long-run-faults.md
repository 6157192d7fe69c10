# What short simulated runs do not show

**Problem.** By then 5,000 simulated runs in a row had found one fault between them. But they last a
minute or two, on plant jobs, with no site meter and an unchanging site file. So the leader's code
was read through independently for what such runs cannot reach, and each suspicion was confirmed on
the simulator before it was mended. The tests are in `tests/control`.

| fault | measured | change |
| --- | --- | --- |
| A new leader forgot what only the site meter sees | with 100 kW of cooling, it accepted a limit that its predecessor refused; the baseline fell 3.1% | It inherits that load from the last second's readings. With none, whole-site events are refused until the meter is read. |
| New jobs took a parked gang's servers as they booted | one queued job kept the gang parked | They are kept for it. |
| A server that never booted kept its gang parked | for good, with another hall empty | It is waited for two boots and a minute. |
| Replaying the log met a workload that the site file had since dropped | every controller crashed at start, though the job had ended | Only what is still live is checked, on taking office. |
| One hung job's drain stopped all routine checkpoints | for 600 s, and then again | Only attempts that can be using the storage count. |
| Slow checkpoints stopped counting as in flight after 10 s | 5 of 30 jobs were never saved in 2,000 s | The time allowed grows with the size. |
| A request for a checkpoint outlived its job | it could head the queue for good | It names the token. |
| Each booking had its own floor worked out | 223 ms for 200 bookings, against an election timeout of 300 ms | Equal floors are shared: 16 ms. |
| New jobs kept a hall "ramping back" | found on separate machines: a baseline 1.2% stale | Only jobs that the event held count. |

**Left as it is.** Small jobs can pass a large queued gang indefinitely. A server declared dead while
it runs counts at its safe cap until the next leader. When every controller's synced writes take
longer than an election timeout, a failover took four elections; the cause is not confirmed.
