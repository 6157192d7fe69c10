# The page, status and errors said things that were not so

Each was a word chosen from something near the fact, and not from the fact.

| it said | it went by | it now goes by |
| --- | --- | --- |
| 106.5, copied from an offer in kW, was a limit in MW | the field's label | the unit, which must be typed, as on the command line |
| a plain `kept` for an event that an operator had cut back | the verdict alone | the report's own rule, which moved to `ledger/terms.py` so that every view has `eased_by` |
| "to keep" a limit far over the load | whether any event had begun | whether the governor takes power in that hall |
| parked "for an event" that was over | the job's state | whether an event still keeps the job out |
| an earlier event's verdict, for 4 s | the last event that had one | the last event that ended, which may be "being judged" |
| "heard never" | this leader's memory | the same, but it says how long this leader has listened |
| "to keep a limit" on a new site | any lowering | whether a limit or a measurement asked for it |
| nothing, when a server with no cap sliced its job for want of a lease | | a line in the agent's log, and one in the job's own |
| "Expected `int` <= 512" | the validator | a sentence that names the limit (`model/bounds.py`) |

**The unit.** I considered one unit for the whole page, chosen by the site's size. A site of 1.2 MW has offers in kW and a load in MW, so either choice reads badly, and a unit that follows the load could change
between reading and typing. Asking for the unit costs two letters.

**Frozen relays.** With both frozen for 25 s, 0.4.0 held an election every 5 s, so no leader had ever heard a server. A leader now resigns only for a member that reaches the relays, and on real daemons the term stayed
and servers read 25 s. The report of this also had 126 "paused". I could not get that, on either release, simulated or on real daemons.

**Tests.** `tests/control/test_true_words.py`, `tests/web/test_banner.py`, `tests/web/test_forms.py` and `tests/api/test_parsing.py`.
