# A job was paused and resumed every few seconds at a target that just had room for it

**Found by.** A review of the governor

**How it showed.** With 5% of noise on the meters, one frozen job of four went back and forth all through a window.

**Cause.** The planner's stickiness is in the price. Where caps can give nothing, no price lies between two plans, so the noise alone
decided.

**Fix.** A frozen job that is resumed under a limit, and paused again within 30 s, needs room for a quarter more than its rise for the next
minute. So does any other frozen job under that limit, since one would otherwise take the same room and be paused in its turn.

**Test.** `tests/control/power/test_restless_pauses.py`.

**Cost.** Such a job can stay frozen for a minute in which it would just have fitted.

**Tried.** Counting only resumes after the deadline left three turns, since the first one comes before it.
