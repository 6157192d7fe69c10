# A daemon that was rolled back as the last was upgraded could not start

**Found by.** A model that reviewed upgrades, in the simulator.

**How it showed.** A store was stopped to be rolled back, and the last relay was upgraded within seconds. The format rose, and the store
stopped as too old.

**Cause.** The leader's word of a daemon can be `lease_s` old.

**Fix.** Once all read the later format, each must be heard again before it is raised. One that is stopped after that was stopped after the
upgrade was complete.

**Test.** `tests/formats/test_raising.py`.

**Cost.** The format rises one report later, about a second.
