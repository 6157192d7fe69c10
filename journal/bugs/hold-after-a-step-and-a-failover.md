# A hold moved when its site's clock stepped and its leader was then lost

**Found by** a model's reading of the manual. It had a test that was expected to fail.

**How it showed.** A site was cut off from its fleet, its calendar went back by 30 s, and its leader was killed. The next leader kept the hold 30 s late, and the fleet missed its event.

**Cause.** Only the leader that saw a step kept holds by both calendars, and it did so in memory.

**Fix.** The entry that begins a new era of the calendar now has the step's size, and the ledger adds it up for each open hold. Every controller watches for steps, so a new leader also adds one that its predecessor did not live to log.

**Test.** `test_a_hold_is_kept_on_time_though_its_sites_calendar_steps` in `tests/fleet/test_calendars.py`. The cases in which both followers are restarted before the leader is killed fail without the fix. No test reaches a step that was seen before an election and never logged.

**Cost.** Two fields in format 6. While format 5 is in use, only a step that was never logged is inherited.

**What no program can do.** A slow drift moves the lease clock too, and a change while every controller is down is seen by none. Only the fleet can notice those, when it reaches the site again.
