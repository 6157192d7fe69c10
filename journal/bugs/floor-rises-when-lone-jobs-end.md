# A booking was missed because the one-server jobs ended

**Found by.** A model tester of events.

**How it showed.** A site of gangs booked 823 kW, and stayed at 832 kW once its 12 one-server jobs had ended. With no controller, the relays reached only 136% of a target.
Under a minute's limit, a glide stood still and then fell at 124% of what 15 s allow. With no job ended, the relays missed a hall's drop by up to 6.5%.

**Cause.** Gangs were sliced only as far as one-server jobs could fill their gaps. Admission counted on those jobs, and gave one hall an allowance that the ladder shared among all halls.

**Fix.** Any gang may be sliced. [Spare gangs](../spare-gangs.md) fill the gaps, and floors keep room for them from the start. That entry has the costs, and what failed.
The ladder has a rung for every job that may be paused: spares and uneven jobs come above the caps.

**Test.** `tests/control/power/test_spare_gangs.py`. Its first version passed without the fix, since the leader parked jobs in time. The glide was checked only on real daemons.
