# A job that had to run in order to leave skipped the releases that cleared its way

**Found by.** Stored plan 15, and a model's reading of the code.

**How it showed.** Nine sliced jobs of one phase were drained after a window, on 30 servers. In four of six draws a release left a ripple of up to 9.3 kW, in a room of 8.4 kW.

**Cause.** The queue is put in an order that keeps the ripple even. The desk then took only the jobs that must leave from it, without those that had been put ahead of them for that purpose.

**Fix.** If the first such job does not fit alone, the releases ahead of it go first, with its priority. None of the six draws now passes the room.

**Test.** `tests/control/ramp/test_urgent_releases.py`.

**Cost.** Such a job waits a few turns longer. Admission already allowed for that where slices are tall.

**Still open.** If a limit keeps every other job sliced, a job that must be parked is still released whatever gap it leaves. The room also leaves out what clock errors add, which was half of the limit in plan 15.
Plan 15 passed under eight other seeds, and drains inside a window did not reach the case, so there is no run on which to judge a mend.

Stored plan 274 showed the clocks' part by itself, on one commit between two of these mends. The known ripple was 1,080 W, just under the half of the limit at which shifts begin, and 1,188 W were claimed for clocks that are up to 50 ms out.
The sum was over the limit of 2,175 W, and power rose by 2,210 W. The plan passes again by chance. The likely mend is to take the clocks' claim off `slices_room_w`, which on such a site leaves less than one slice. It was not tried.
