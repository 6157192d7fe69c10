# A start or a schedule could pass the gate while a site change was being logged

- **Found by:** a model tester's reading of the code.
- **How it showed:** No miss was shown.
- **Cause:** Requests waited for a change to be applied, but placement and the schedules' desk did not.
- **Fix:** They wait too.
- **Test:** `tests/control/test_outlived_settings.py`: `test_nothing_is_admitted_by_the_old_inventory_while_a_change_is_on_its_way`.
- **Cost:** Starts wait for one commit, or until a large site has taken the change up.
