# An OpenADR event that was seen too late got optIn

**Found by.** a model's reading of the manual

**How it showed.** An event that was first seen after its target was due was promised for a later deadline. The grid counted it as accepted and missed, and our verdict could read `kept`.

**Cause.** The adapter began the ramp-up period again from now.

**Fix.** A window that nothing stands for yet is promised by the grid's deadline, or gets optOut. Only what has had optIn may be promised again later.

**Test.** `test_an_event_is_promised_by_the_grids_deadline_or_not_at_all` and the next, in `tests/adapters/openadr/test_promises.py`. The first replaces a test that asserted the bug.

**Cost.** The site gives nothing for such an event, where it gave the rest. The grid can modify it or send another.
