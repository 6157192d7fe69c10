# A job that was reading its input was taken never to want more

**Found by.** an independent model tester of histories

**How it showed.** Eight of 24 servers drew 1.8 kW for 45 s and then their declared 6.55 kW. An offer taken in that time was missed by up to
42%. Such a job was also held at its lowest cap while its time limit ran down, and killed; a `full_speed` one was capped.

**Cause.** After 6 s the measured draw replaced the declared one, downwards too, in every bound. An agent learns nothing under a cap, so the
figure stayed wrong all event.

**Fix.** The snapshot has two sets of draws. `draws`, for bounds, never goes under the declared draw. `likely`, for baselines, speeds and
probes, is as measured. A reading between the two shows no error.

**Test.** `tests/control/power/test_starting_jobs.py`, the first two.

**Cost.** A workload that is declared too high gets smaller offers, and more is shed than it needs.

**Tried.** Raising only `high` was rejected on paper: it makes the gap a swing, and swings are covered as independent, which loading jobs
are not.
