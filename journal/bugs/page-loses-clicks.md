# The page lost clicks on Cancel

**Found by.** An independent model tester of the page, in Chromium.

**How it showed.** 6 of 150 clicks in an open window opened no dialog.

**Cause.** Any change to an event rebuilt every row, and a button that is replaced while pressed gets no click.

**Fix.** Only the cells that differ are replaced. A cancel now also says that it is under way, and an event with two risks counts once.

**Test.** `tests/web/test_forms.py`, `test_a_click_is_not_lost_when_its_event_changes_under_it`.

**Cost.** None measured.
