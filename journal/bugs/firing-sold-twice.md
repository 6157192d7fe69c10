# A firing and a drop sold the same power, and firings answered for each other

**Found by** model testers, on real daemons, with no fault.

**How it showed.**

- A reserve of 100 kW fired 3 s before a booked drop of 100 kW. The site gave 103 kW, and both read `kept`. The same happened to a drop with no programme that was accepted during a firing, and settlement then fined it.
- A reserve that was due in 10 minutes was shed within 0.5 s, because another was firing. If jobs stop slowly, or the second found too little load, the first read `missed`.
- Firings of 60 and 120 kW were each stated to owe 182 kW, and one of 80 kW alone to owe 87.

**Cause.** A firing had one number, which was its own share, its baseline's doubt, and all of every other firing from the moment of its call. Drops were not in it at all.

**Fix.** A firing's target is now a function of time (`control/events/beneath.py`, `firing_targets.py`): its own share, off whatever has been sold beneath it and is not in its baseline. Of two firings, the one that falls due later is on top.
The doubt has its own field from format 6, and deepens only the aim. The later targets are armed in the relays like any booked window.

One known issue blamed a new leader's floor for a false `too_little_load`. That guess was wrong: the floor had moved by 0.3 kW, and the baseline was 1.6 kW too low.
Seconds that are rebuilt from tallies held some of the firing's own fall up to 1.8 s before it. They are now left out for 2 s, where read ones are for 0.6 s.

The first form of this fix kept what the baseline shows of a hall's drop by event. A model tester booked the same drop again to follow it. Once the first had ended, the second was added in full, the target went under the floor, and the firing was missed.
The firing now keeps each hall's power, which also serves when a limit held that hall down.
The same tester then put the second drop in another hall, with the same result. So what one hall gave in the baseline now counts toward any hall's later drop.

**Tests.** `tests/control/events/test_firings_add_up.py`, `tests/control/metering/test_credits.py` and `tests/control/events/test_firing_in_an_outage.py`.

**Cost.** The site now sheds the sum, which it had sold. A reserve needs its room for as long as a firing may be held, and not only in its period.

**What was rejected.**

| option | why not |
| --- | --- |
| Deepen the drop | Its target was promised at acceptance, and never moves. |
| Stack every new drop on a firing, as named ones are | It does nothing for a drop that was booked first, and a drop of four hours would stay on top of a firing of 30 s. |
| Let every firing owe only its own, and put the sum in the aim | Both could then read `kept` with only the larger delivered. Some verdict has to be about the sum. |
| Keep a target over 0 when more is owed than the site draws | This was tried. `left_mw` and `delivery` count from the target, and said 44 kW for a true 32. |
| Put the later *call* on top | A quick firing's verdict would then hang on a slow reserve's shed, which is the second bug again. |
