# A fleet's token could give a mandatory order, or stop a site's leaders

**Found by.** a model tester, on real daemons

**How it showed.** A hold with `mandatory: true` was taken though it failed the gate, and the site fell from 131 to 23 kW. Holds that started on 9999-12-31 made each leader fail in turn.

**Cause.** The check of a hold listed the terms that were forbidden, and `mandatory` and `programme` came later. A share is also logged before its holds are judged, with their end, and adding two days to that overflowed as the entry was applied.

**Fix.** The check lists the terms that are allowed, so a term that events gain later is refused too. A quote is cut down by the same list. A start that is over a year away is refused before anything is logged.

Left open: an entry that raises for another reason is still applied in part.

**Test.** `test_a_hold_with_any_other_term_is_refused_before_it_is_logged` in `tests/fleet/test_sites.py`.

**Cost.** None. A fleet never sends such holds.
