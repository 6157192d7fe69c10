# A fall in load was counted by what jobs had declared

**Found by.** An independent model tester of the core.

**How it showed.** Four jobs that were reading their input ended: 2.6 kW was taken for 17 to 23, and a booked drop was missed. With one workload declared at half its draw, a fall of 10 kW
read as 0 and the event as `kept`, or 10.8 kW as 31.5.

**Cause.** Until free readings catch up, the load is the baseline less the declared draw of what has ended. That net figure was scaled by the most understated workload, whichever jobs had ended.

**Fix.** The sum is still of declared draws, since that is the same for every leader and has no noise. But as a job ends, the readings that it is held against are put right by what it was drawing in them.
A job that starts while its hall is held counts like its workload. The scaling is gone.

**Test.** `tests/control/metering/test_turnover.py`.

**Cost.** None measured.
