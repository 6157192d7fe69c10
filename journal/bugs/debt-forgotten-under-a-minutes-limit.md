# Under a minute's limit, a new leader forgot a window's excess

**Found by** a model's reading of the code. It was a known issue.

**How it showed.** Caps were lifted from outside for 15 s of a window, and the leader was then killed. The window's mean ended over its target.

**Cause.** Such a site inherited no debt, for fear that a catch-up's excess would be repaid in one step.

**Fix.** It inherits the debt as any site does. A limit that is catching up has its debt dropped in each round.

**Test.** `tests/control/plan/test_inherited_debt.py`.

**Cost.** A leader that takes over after a catch-up has ended holds the scope a little lower, by at most the target's slack.
