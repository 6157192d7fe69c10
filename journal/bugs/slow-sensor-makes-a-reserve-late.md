# A slow frequency sensor made a reserve late

**Found by** a model's reading of the manual. A reserve of 1 s was accepted beside a meter that refreshes every 0.5 s.

**Cause.** Admission allowed 0.04 s for any sensor.

**Fix.** A reserve that fires on the frequency loses three times the slowest sensor's `refresh_s`, beyond the default, from its deadline. That is one refresh to show the fall, one and a half to confirm a value that stays the same, and two polls. The slowest counts because the others may fail.

**Left.** The reach can still be 5 minutes old, and a verdict cannot show a deadline that was missed by under a second.

**Cost.** One slow sensor lowers the offer, however quick the others are. A reserve that was booked before the upgrade can show as short.

**Test.** `tests/control/events/test_frequency_sensors.py`, the last test.
