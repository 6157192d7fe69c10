# A step in the load put a baseline out, with no range

**Found by** sweeps of the simulator. A hall of 10 servers was 3.4% low, and a site 2.1% high.

**Cause.** A baseline named the ten seconds in which its readings came in, but a reading is about a second old. And one reading a second does not tell the mean of a job that is being sliced to measure its stop.

**Fix.** The value is unchanged, so no decision is. The named seconds end a second earlier. The range takes in how far the mean moves when its window moves by a second, and all that a job being measured could draw. Neither refuses a drop. The oracle has lost its allowance for lag.

**Options.**

| option | outcome |
| --- | --- |
| Only a range | A step in the last second has not been seen when the answer leaves, so no range can hold it |
| Take the mean of seconds that end earlier | Every baseline and offer would be a second staler, and every decision would change |
| Move the outer edges of a baseline that has an event in it | That swaps a second of one load for a second of another. A test was 2.8% out, so such a baseline keeps its seconds |
| Count a measurement as unread servers | Drops would be refused while new jobs are measured |

**Cost.** Ranges are stated more often. A change that we ordered is counted with no lag, so there the likeliest figure is now a tenth of the step from the named seconds' mean, inside the range.

**Left.** Within 11 s of an earlier event, a step in the last second can still add a tenth of itself.

**Tests.** `test_a_step_in_the_load_puts_no_baseline_out`, and `test_small_halls_baseline.py`, in `tests/control/metering`.
