# A site change took a server out of shadow mode

- **Found by:** a model tester, on real daemons.
- **How it showed:** Under `rack_size`, removing one server moved a busy one into the controlled rack, and it was capped.
- **Cause:** Control goes by the names of halls and racks.
- **Fix:** Such a change is refused.
- **Test:** `tests/control/test_outlived_settings.py`: `test_no_server_changes_its_mode_by_changing_its_rack`.
- **Cost:** To rename a controlled rack in a hall that is partly in shadow, switch it off first.
