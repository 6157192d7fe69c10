# A restore gave jobs their time limits back

- **Found by:** a model tester, on real daemons.
- **How it showed:** Jobs that would have ended before a booking ran through its window.
- **Cause:** Only the lost log had the count.
- **Fix:** The leader tells each job's first server what is left, every 4 s. The agent answers a larger figure with the least that it has had. Agents cannot count for themselves: ranks that are held at different times would end their job early.
- **Test:** `tests/control/jobs/test_restored_promises.py`: `test_a_job_keeps_what_it_had_left_of_its_time_limit`.
- **Cost:** Up to 100 tasks in a round, from format 6. The figure is in the agent's memory, so an agent that restarts during the outage loses it.
