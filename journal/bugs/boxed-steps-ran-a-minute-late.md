# Steps that run to their limits used up their job's time

**Found by.** A model tester, on real daemons.

**How it showed.** With no event, a job of seven `srun --time=1` steps got `TIMEOUT` after 16:27. With no adapter it took 7:27.

**Cause.** Every lifted limit was put back a minute late, in case the step had been slowed too briefly for a loan. The job paid for that minute.

**Fix.** `LostTime` records the brief slowings, and a step gets just those seconds. With none, its limit goes back in its last 2 s. `Overruns` lends the job each of Slurm's half-minute looks that a step still misses.

Putting the limit back 5 s early failed an old test, in which adapter and leader die just before a step's end. Putting it back at the end itself would make a series miss every look, since each step begins just after one.

**Test.** `tests/adapters/slurm/test_own_costs.py`.

**Cost.** A step is unprotected for its last 2 s. Loans for missed looks pass no gate.
