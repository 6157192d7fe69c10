# What the simulator found

Each test is in `tests/lab/backends/simulated/test_regressions.py`. The seeds are of the first draw, and name nothing in
today's.

Most of these tests once replayed their seed. Seeds 2294, 5002 and 200587 were then found to pass with
their fixes taken out: later changes had shifted the runs' timing. So each is now a scenario that
makes the bug's conditions directly, on three seeds where chance matters. The last column is how many
of those failed on 53c26d2 with the one fix removed; with it in place, none did.

Checked again on the rebuilt controller, the scenarios for 200587 and 6051 passed with their fixes removed. In the first,
meters read low only by chance, so it now sets their bias, under a lower ramp limit, and fails on 3 seeds of 3. The second
gained a deadline of 1.8 s, which fails on 3 of 3. That for 5002 failed on 1 of 3, and with a slower cap added, on 3 of 6.

| found by | what broke | cause | fix | test | failed |
| --- | --- | --- | --- | --- | --- |
| seeds 278 and 388 | the ramp limit, by up to 10% | A cap is raised to just above the draw, and then to the peak at no cost to the budget. The second step came 0.2 s after the first, so the hardware's line from the old cap grew twice as steep. | The second step waits until the first has settled. | `test_a_second_step_does_not_steepen_a_cap_that_is_still_rising` | 3 of 3 |
| seed 2011 | the ramp limit, by 6% | A stuck server that is paused at once never shows that its cap failed, and resumes to its full draw. On a small site that is more than the budget's 5% of slack. | The budget keeps room for the rated number of such servers. | `test_a_stuck_server_that_resumes_does_not_break_the_ramp` | 3 of 3 |
| seed 2294 | an accepted event, by 7 W over target + 3% | The same server, resumed inside a window to use spare power. | No raise is given unless the limit would also hold with the largest unchecked cap failing. | `test_a_stuck_server_that_resumes_does_not_break_a_limit` | 2 of 3 |
| the month, seed 1 | no promise; 94% of work was lost for a drop of 50% | A leaving job cannot pause, so the plan paused others, which were parked in turn. | A job is parked only if it would be paused with the leavers gone and their servers off. That event then lost 7%. | `test_parking_some_jobs_does_not_lead_to_parking_them_all` | 3 of 3 |
| seed 953 | an unpausable job was stopped, with no work lost | Two ranks of an arriving gang were launched, and the third's agent restarted before its own launch. A start order names the agent's session, so the leader stopped the gang and started it again. | A session id now also names the server's boot. Within one boot a rank that has run leaves a record, so the same token may be started on an empty server. | `test_an_agent_that_restarts_while_its_gang_is_launched_does_not_stop_the_gang` | 3 of 3 |
| seed 5002 | a one-second deadline, by one sample | Jobs paused as a bridge were resumed 0.3 s later, while their caps were still falling, and so drew more than they were charged. | A resume waits for the cap to settle, and limits fall due 60 ms early. | `test_a_bridge_is_not_resumed_while_its_caps_are_still_falling` | 3 of 3 |
| seed 6051 | its own offer was refused | The leader froze after shedding. Its successor judged the half second left as if nothing had been shed. | An urgent request counts on the present state. | `test_a_successor_counts_on_what_was_already_shed` | 1 of 3 |
| seed 20231 | its own offer was refused | For a moment after a relay died, its servers had not been heard for 2 s, and so used up the fault budget. | A server is silent after 2.6 s, the longest gap that losing a relay can cause. | `test_the_loss_of_a_relay_does_not_make_its_servers_count_as_silent` | 2 of 3 |
| seed 200162 | its own offer was refused | In a small hall, the floor spread the cover for a silent server being stuck over all servers, and so had less of it than the bound that acknowledgements must meet. | The floor takes it for the largest servers that may be silent. | `test_an_offer_covers_the_hottest_server_being_silent_and_stuck` | 3 of 3 |
| seed 200295 | its own offer was refused | The offer's shorter deadline put it just ahead of another event, so it counted time for parking that the real request did not have. | Other events are ordered by the real deadline. | `test_an_offer_due_just_after_another_event_counts_no_time_that_it_takes` | 1 of 1 |
| seed 200587 | the ramp limit, by 2% | Once caps under a limit sat at each job's measured peak, lifting them was charged nothing, though a measured peak can be a little low. | A raise is charged up to 3% above it. | `test_lifting_caps_from_a_measured_peak_is_charged_to_the_ramp` | 2 of 3 |
| seed 200739 | the time to the safe cap | A leaseless agent was killed with a failed cap unchecked, having just told the guard to keep off for 1.25 s. | It keeps the guard off only until its next check is due. | `test_the_guard_retries_a_cap_that_a_dead_agent_left_unchecked` | 2 of 3 |

## False alarms

- **A checkpoint counted as lost** (seeds 17, 67, 80). Either the job had been cancelled while parked,
  or the news of a newer checkpoint never reached it and the older one was rightly deleted. The
  audit first accepted any newer whole checkpoint, which let one that was never logged hide a real
  loss. It now counts the newest that a controller has seen committed, and leaves out cancelled jobs.
- **A job that ran again after it was done** (seed 112). Its server crashed before the leader heard of
  the exit. No controller can tell that from a crash just before the exit, so the checker allows it.
- **An instance that started twice** (seed 201507). A gang's first rank crashed before the ramp let the
  second be launched, so the record has a stop and a start under one token. Nothing overlapped and no
  work was done. My first exception in the checker let 9 of 20 planted breaks through when it was
  checked independently. It now needs a crash fault since that instance began, the same progress, and no
  checkpoint, other stop or other instance in between. Without the exception,
  `test_a_rank_that_crashes_before_the_next_is_launched_is_no_second_instance` fails on 3 seeds of 3.

## Offers that were rightly refused

Seeds 200001 to 210000 at f8ff24e gave three reports, all of an offer that was refused when taken.
In 202563 and 209374 another event was accepted between the offer and its taking, and needed that
time to park jobs. In 207408 the leader was lost before it had promised, and its successor had 0.2 s
to hear from servers whose relay was dead. Each refusal is what promise 2 requires.

`backends/simulated/offers.py` now excuses these two cases. My first rule for the second was any fault on a
controller, with less than a pause and 0.1 s left at the answer. Replaying the old plans showed that it
also excused two real bugs: 6051, whose successor had 0.5 s and nothing left to shed, and 200162, which
ran out of time by itself ten seconds after a failover. The rule now needs an election after the
request and just before the answer, with less than `reach_s` left then, plus a pause only if the meter
shows that nothing had been shed. It passes the three plans above, and fails 6051, 20231, 200162 and
200295 with their fixes removed.

Seed 300319, an event that was cancelled 4.8 s into a 23 s window and delivered 99.6%, is now
`test_a_window_that_is_cancelled_early_has_still_delivered` in `tests/lab/backends/simulated/test_promises.py`.
