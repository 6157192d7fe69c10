# A backup from before the upgrade was restored with no doubts

**Found by** a model tester, on real daemons. After the raise, servers changed halls and a token was revoked. The upgrade's own backup was then restored. The token was served for a second, and a limit of 17 kW read `kept` at 30.7 kW.

**Cause.** A restore writes the backup's format, and format 5 drops the fields that hold a roll call's doubts. Their defaults meant "no doubt".

**Fix.** The roll call says whether its doubts are on record, and the default is that they are not. The leader then compares the stores' inventory with the one in force, and serves no token until it has heard the stores.

**Not chosen.** To restore straight into format 6 would stop every old daemon of a site that is half upgraded, and the command cannot know whether there are any.

**Cost.** In such a roll call, each new leader serves no token until most stores have answered, or for 5 s if they do not.

**Test.** `tests/control/jobs/test_restored_promises.py::test_a_backup_from_before_the_upgrade_is_doubted_as_much`.
