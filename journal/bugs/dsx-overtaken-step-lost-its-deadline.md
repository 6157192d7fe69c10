# Of two DSX targets that stepped down, the first lost its deadline

**Found by** a model tester, on real daemons.

**How it showed.** 75 kW and then 60 kW waited at the broker. Only 60 was sent, dated by its own message, so the site was over 75 for 12 s after that was due, with no alert.

**Cause.** The adapter sent only the limit that its targets called for at that moment.

**Fix.** It first sends the steps that a lower target has overtaken, each with its own number and time. To date the lowest by the first would have called a limit late that was not.

**Cost.** A commit for each step before the lowest limit. Only the first 8 are kept, in memory.

**Test.** `tests/adapters/dsx/test_adapter.py::test_a_step_that_a_lower_one_overtakes_before_it_is_sent_keeps_its_own_deadline`.
