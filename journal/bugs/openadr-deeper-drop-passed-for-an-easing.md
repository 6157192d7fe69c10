# A deeper OpenADR drop passed for an easing

**Found by.** a model tester, on real daemons

**How it showed.** With 40 kW sold to another programme, a delta that went from 10 to an infeasible 45 kW got optIn, and the site gave 10.

**Cause.** The adapter worked out the new target without what the drop is stacked on. It seemed higher than the old one, and the refusal of an easing is ignored.

**Fix.** The target counts `stacked_mw`. A delta that replaces a setpoint is a new event, since a limit does not show what a drop would be stacked on.

**Test.** `test_what_another_programme_is_owed_hides_no_deeper_drop` in `tests/adapters/openadr/test_promises.py`.

**Cost.** An event that changes from a setpoint to a delta has two reports.
