# What the simulator found

Each test is in `tests/sim/test_regressions.py`. The first four were seen to fail with the fix taken
out; the later ones replay the seed that failed before it. A seed
names a run only for the release that drew it.

| found by | what broke | cause | fix | test |
| --- | --- | --- | --- | --- |
| seeds 278 and 388 | the ramp limit, by up to 10% | A cap is raised to just above the draw, and then to the peak at no cost to the budget. The second step came 0.2 s after the first, so the hardware's line from the old cap grew twice as steep. | The second step waits until the first has settled. | `test_a_second_step_does_not_steepen_a_cap_that_is_still_rising` |
| seed 2011 | the ramp limit, by 6% | A stuck server that is paused at once never shows that its cap failed, and resumes to its full draw. On a small site that is more than the budget's 5% of slack. | The budget keeps room for the rated number of such servers. | `test_a_stuck_server_that_resumes_does_not_break[the ramp]` |
| seed 2294 | an accepted event, by 7 W over target + 3% | The same server, resumed inside a window to use spare power. | No raise is given unless the limit would also hold with the largest unchecked cap failing. | `test_a_stuck_server_that_resumes_does_not_break[a limit]` |
| the month, seed 1 | no promise; 94% of work was lost for a drop of 50% | A leaving job cannot pause, so the plan paused others, which were parked in turn. | A job is parked only if it would be paused with the leavers gone and their servers off. That event then lost 7%. | `test_parking_some_jobs_does_not_lead_to_parking_them_all` |
| seed 953 | an unpausable job was stopped, with no work lost | Two ranks of an arriving gang were launched, and the third's agent restarted before its own launch. A start order names the agent's session, so the leader stopped the gang and started it again. | A session id now also names the server's boot. Within one boot a rank that has run leaves a record, so the same token may be started on an empty server. | `test_a_seed_that_once_failed[953]` |
| seed 5002 | a one-second deadline, by one sample | Jobs paused as a bridge were resumed 0.3 s later, while their caps were still falling, and so drew more than they were charged. | A resume waits for the cap to settle, and limits fall due 60 ms early. | `test_a_seed_that_once_failed[5002]` |
| seed 6051 | its own offer was refused | The leader froze after shedding. Its successor judged the half second left as if nothing had been shed. | An urgent request counts on the present state. | `test_a_seed_that_once_failed[6051]` |
| seed 20231 | its own offer was refused | For a moment after a relay died, its servers had not been heard for 2 s, and so used up the fault budget. | A server is silent after 2.6 s, the longest gap that losing a relay can cause. | `test_a_seed_that_once_failed[20231]` |
| seed 200162 | its own offer was refused | In a small hall, the floor spread the cover for a silent server being stuck over all servers, and so had less of it than the bound that acknowledgements must meet. | The floor takes it for the largest servers that may be silent. | `test_a_seed_that_once_failed[200162]` |
| seed 200295 | its own offer was refused | The offer's shorter deadline put it just ahead of another event, so it counted time for parking that the real request did not have. | Other events are ordered by the real deadline. | `test_a_seed_that_once_failed[200295]` |
| seed 200587 | the ramp limit, by 2% | Once caps under a limit sat at each job's measured peak, lifting them was charged nothing, though a measured peak can be a little low. | A raise is charged up to 3% above it. | `test_a_seed_that_once_failed[200587]` |
| seed 200739 | the time to the safe cap | A leaseless agent was killed with a failed cap unchecked, having just told the guard to keep off for 1.25 s. | It keeps the guard off only until its next check is due. | `test_a_seed_that_once_failed[200739]` |

## False alarms

- **A checkpoint counted as lost** (seeds 17, 67, 80). Either the job had been cancelled while parked,
  or the news of a newer checkpoint never reached it and the older one was rightly deleted. The
  audit now accepts a newer whole checkpoint, and leaves out cancelled jobs.
- **A job that ran again after it was done** (seed 112). Its server crashed before the leader heard of
  the exit. No controller can tell that from a crash just before the exit, so the checker allows it.
- **An instance that started twice** (seed 201507). A gang's first rank crashed before the ramp let the
  second be launched, so the record has a stop and a start under one token. Nothing overlapped and no
  work was done. My first exception in the checker let 9 of 20 planted breaks through when it was
  checked independently. It now needs a crash fault since that instance began, the same progress, and no
  checkpoint, other stop or other instance in between.

## Still reported

Seeds 200001 to 210000 at f8ff24e gave three reports, all of an offer that was refused when taken.
In 202563 and 209374 another event was accepted between the offer and its taking, and needed that
time to park jobs. In 207408 the leader was lost before it had promised, and its successor had 0.2 s
for a 0.5 s pause. Each refusal is what promise 2 requires. An offer is not a reservation, and I left
the check as strict as it is rather than teach it these cases.

Seed 300319 at 8ae25a9 is open: an event on a 30 kW site was cancelled 4.8 s into a 23 s window, and
delivered 99.6%. The limit held. The likely cause is that the aim allows for jobs' swings averaged
over the whole window. Sizing that allowance by the time elapsed should mend it, and was not tried.
