# A second `Job()` was given the first one's answer

**Found by.** A model tester of jobs and checkpoints, on real daemons.

**How it showed.** `wait_for_gang()` returned on rank 1 before rank 0 had arrived, and the gang deadlocked.

**Cause.** Rank 0 told guests apart by their pids, so a new guest in the same process seemed to have missed the last answer.

**Fix.** Each guest draws a random badge. Rank 0 also shuts its sockets down when it closes a meeting, since forked children would otherwise keep the port from
the next.

**Test.** `test_the_last_answer_is_not_repeated_to_the_next_stage_even_in_the_same_process` and
`test_a_second_meeting_gets_the_port_though_a_child_has_inherited_it` in `tests/runner/test_gangs.py`.

**Cost.** None.
