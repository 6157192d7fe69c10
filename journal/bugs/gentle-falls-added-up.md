# Falls that were each gentle added up past the minute's limit

**Found by** model testers, on real daemons with no fault. The fourth case was a known issue.

**How it showed.** Two programmes each bought 65% of the limit for one minute. A standing limit glided beside another hall's event, at 130%. A hall's drop of 55 kW took 170 kW from a job in three halls. An event that was deepened during its catch-up fell at 183%.

**Cause.** Admission compared only the drops of events in different scopes. A stacked drop looked steep, every standing limit was called steep, a job's servers in other halls were not counted, and an amendment was judged from the logged target.

**Fix.** Every commitment claims what the site's meter would lose, counted from present power, in [one book](../book-of-falls.md). Glides sink at the meter's pace.

**Tests.** `tests/control/power/test_book_of_falls.py` and `test_catch_ups.py`.

**Cost.** Some gentle requests are refused, and halls with spread jobs are offered less.
