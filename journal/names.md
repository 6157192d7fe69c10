# Names are compared in one form, and keep their first spelling

**The problem.** The inventory's cells were normalised to NFC and the site file's text was not. A hall whose accent was a separate code point, as in text copied from
macOS file names, became two halls that print alike, and an event for it covered only some of its servers. Requests had the same gap: such a hall could not be reached
by typing its name, and one id could name two events.

| option | why not |
| --- | --- |
| normalise everything as it is read | a site that is written wholly in the other form would be renamed by an upgrade. Its digest would change, so old and new daemons would disagree about rosters, and its stored events would name a hall that is gone |
| refuse text that is not NFC | the same site would no longer start |
| normalise all text of the site file | paths, commands and accounts mean their very bytes |
| a dictionary that ignores the form | halls are also compared as plain strings, in the ledger, where old entries must keep their effect |
| give each name the spelling that came first | chosen. Nothing stored changes, and nothing inside needs to know |

The site file's reader does that for each kind of name apart. I first used one table for all kinds, and saw that a store's hall could then respell the halls of an inventory that had been consistent.
The leader does it once for each request, before any handler sees it, and for the halls and racks of a new site file. The two adapters do it for targets and for a job's comment.

Ids have no list that is short enough to search: normalising 200,000 for each new job would stall the leader. So a new id is stored composed, and a look-up tries the id as given, composed and decomposed.
Composing makes a few letters longer, and an id that outgrew its bound would make the log unreadable, so such an id stays as it came.

**Cost.** One pass over a request's fields, and none over the site unless a name has more than ASCII. A server type or a workload that is respelled everywhere in a file is shown by `site apply` as renamed,
since `[devices]` and `[slurm]` refer to it and are not in the log.

**Tests.** `tests/control/requests/test_spellings.py`, and the tests of accents in `tests/config/test_sitefile.py` and `tests/adapters/openadr/test_dispatch.py`.
