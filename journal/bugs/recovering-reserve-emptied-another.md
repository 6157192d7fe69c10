# A reserve that was called while it recovered took another's load

**Found by** a model's reading of an earlier fix (K15). In the simulator, a second call at the release left another reserve 74% of what was sold, and a fifth left it nothing.
A model tester then showed on real daemons that a reserve read `armed` at once if the other's period began 8 s later. That one gave 35 of 55 kW.

**Cause.** Each firing counts from the low that the last one left, and admission keeps room for one. The test for `armed` looked only at reserves that stood at that moment.

**Fix.** With each ladder, the leader works out what any other reserve would lack after this one's next firing. That is held back, up to what puts the firing at its last one's level.
It is taken off the arming's `over_w`, so relays need no change, and it is logged with the firing. The target stays whole, so the verdict is `short`.

| option | why not |
| --- | --- |
| Refuse the call | A fall in frequency cannot be refused, and the first firing's level can always be given again. |
| Log a smaller share | The report would say that less was owed. |
| Keep room for two firings | A third needs room too. |

**A wrong guess.** The first try left out admission's cover for going under a target. The other reserve then gave 49.3 of 49.7 kW.

**Cost.** The recovering reserve gives less than it could, even if the other is never called. Beside a tight reserve it reads `recovering` for longer.

**Left open.** A reserve with `full_hz` holds nothing back: a fixed amount would let power rise at a small share. Nor does a firing that one leader armed and the next logs.
Relays with no leader fire every rung. The recovering reserve is still short itself.

**Tests.** The last five in `tests/control/events/test_rearming.py`. What is open is in `tests/known/test_what_was_counted_on.py`.
