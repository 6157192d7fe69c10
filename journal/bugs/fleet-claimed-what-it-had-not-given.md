# A fleet sold and claimed power that it had not given

**Found by** a model tester, on real fleets. The first row was a stated limit of the manual.

| how it showed | cause | fix |
| --- | --- | --- |
| A site's drop for a named programme, and its share of a later event of the fleet's, sold the same power. Both read `kept`. | A share is a limit, and limits add to nothing. The site even told the fleet that this power was free. | A hold goes on top of named drops, and the site quotes only what is unsold. The fleet's report leaves that energy, and firings', to the site. |
| Two overlapping events claimed 160% of the energy, after a site had joined between them. | One event's sum of sites was taken from the other's baseline. | Each is weighed by its own sites. |
| A report claimed 745 Wh of a true 268. | A site that was cut off during one event stayed at that power for ever. | It counts at its load, or at a limit that it still holds. |
| With every job parked, `work_lost` was 0. | Sites were weighed by their running jobs. | Jobs that wait to run again count too. |

The first row's fix at first went too far, as a model tester showed. It stacked the shares of a fleet's *limit* too, and a hold's padding made it overlap a named drop that only touched its window.
A hold's id now says if it is for a limit, and the padding is left out.

**Tests.** `tests/fleet/test_true_reports.py`.

**Cost.** A fleet's offer is lower by what its sites have sold to named programmes in that window.

**Rejected.** To stack the fleet's own target on its sites' drops would need every site's bookings in each poll, and a later move of shares could still undo it. The site is the one place that sees both.
To give shares a programme of their own would make a site's plain drop deeper than its baseline less the drop. Requests that name no programme are one buyer's everywhere else, so they are here too.
