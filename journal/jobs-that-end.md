# Booked drops, and jobs that end before the start

A booked drop with no `baseline_mw` is owed from the load at its start. Nothing can take 6 MW from a site that has gone idle, so only a refusal
can keep it from being accepted and then missed. The question was how much to refuse.

The figures are the drop that is firm in 10 s on the reference site (`rated.toml` in the simulator, 12,000 servers at 38 MW, one run), before
anything is kept back: 21.4 MW at once, 20.4 MW with 30 s of notice, and 22.1 MW a day ahead, or 20.2 MW if no server can be switched off.
With every job `never` it is 8.0 MW, on the same site at an eighth of its size.

| counts on | a day ahead | the typical 6 MW |
| --- | --- | --- |
| only load that is sure to be there | 0 | refused |
| a third of the offer | 6.7 to 7.4 MW | accepted, but with 12% to spare, which is about what worse hardware costs (`real.toml`, on 0.3.0) |
| half of it (kept) | 10.1 to 11.0 MW | accepted |

**No load is sure.** A time limit says when a job ends at the latest, and nothing says when at the earliest. Idle power is no way out: the reference site
idles at 7.7 MW, but a server whose job ends in the last two minutes cannot be off in time. So the strict form refuses every such booking, and with them every
OpenADR `delta` that has notice and no baseline of the grid's.

**The share grows with the notice,** from nothing at one minute to a half at one hour. The same share at any notice would be stricter, and would close nothing: all the jobs can
still be cancelled. It would offer 21 MW at once and 10 MW in five seconds' time, and refuse most of the short-notice drops that 0.3.0 accepted and kept.

**What it refuses.** From an hour ahead, every drop over half of the offer, OpenADR's too. A site whose jobs are all `never` can book 4 MW of 38, and
needs a limit or `baseline_mw` for the typical event. The refusal says so, and gives the amount. A drop that is put off is admitted afresh, so it can
be refused for its longer notice. Standing offers have no notice and do not change, and a refused limit is told the deepest limit.

**What is still missed.** A drop whose load falls by more than was kept back: `tests/known/test_booked_drop_outlives_its_load.py`. What is kept back is a
test at admission, and the gate does not guard it: a move out of the hall may use it up, though never the drop itself. The stated target holds, `at_risk`
comes with the forecast, and the verdict is true.

**Leases that all lapse just before the start** are the same case. The meter's baseline is then of servers at their safe caps, so caps have nothing more to
give. That is past the fault budget, and only a booking that counts on no cap at all is safe from it. On the reference site caps give 9.3 MW, which
is less than is kept back a day ahead. With short notice it is still missed: `tests/known/test_events.py`.
