# A statement paid for the operator's own trial, and misread a meter file's clock

**Found by** a model's walk through the manual.

**How it showed.** A trial event on a hall, sent with an operator's token and no programme, earned money in the month's statement. A meter file in UTC or winter time, which named no zone and covered no change of clocks, was settled an hour or two out.

**Cause.** The settlement never looked at who sent an event. It compared only the month's mean with the cluster's history.

**Fix.** Neither is guessed any more.

- The statement gives each event's sender, unless that is a grid's or a fleet's token. If such an event names no programme, the command stops until the contract lists it under `called` or `trials`.
- `settlement/meter_clock.py` correlates each file's changes from hour to hour with the history's, at shifts of up to 26 hours. A shift that fits clearly better than none stops the command, and names `time_zone`.

A model tester of these fixes found that a site's contract also paid for its shares of a fleet's events, as the fleet's does. They are now a programme of their own, and owe the drop that was shared out.

**Rejected.** Paying only for a grid token's events. An operator also enters the grid's telephone calls, and to drop those would hide their penalties too. Logging the token's role with each event would need a new field, and would not cover the months that are already in the log.

**Cost.** A contract needs `called` if operators enter the grid's events, or if the grid's token was replaced under a new name. The command reads the history of up to four months.

**Left.** A fleet has no history, and a load with no changes shows no shift. Nothing can check those files' clocks.

**Tests.** `tests/settlement/test_trials_and_clocks.py`.
