# A dropped move held a gang for as long as one agent was silent

**Found by.** An independent model tester of the stores.

**How it showed.** No step for 100 s, while the job read as running.

**Cause.** One rank's hold binds all, and only its own agent could lift it.

**Fix.** A rank whose agent has lifted its hold says so at the meeting, and rank 0 then answers that nobody holds. Only rank 0 applies that
rule, so ranks with an older library stay in step.

**Test.** `test_one_agent_that_lifts_its_hold_frees_the_gang` in `tests/runner/test_gangs.py`.

**Cost.** None. If every agent of the gang is silent, it stays held, and `job show` says so. Going on unasked
would lose work if the move had been logged after all.

**Tried.** No timeout is safe once the agent has answered: the rank cannot tell an answer that was lost from an order to stop that was. Before
that, a live agent lifts the hold itself when its upload fails, and a restarted one is released by the leader. That leaves an agent that
hangs in mid-upload, for which the guard would have to arbitrate with it over a file. It was not built.
