# A site's plain drop and its fleet's drop sold the same power

**Found by** a model's reading of the manual, which stated it as a limit.

**How it showed.** A site accepted a drop of 15 kW with no programme, and its fleet one of 15 kW. The sites gave less than 30 kW, and both events read `kept`.

**Cause.** Holds were in the unnamed programme, in which the deepest drop serves all. [An earlier fix](fleet-claimed-what-it-had-not-given.md) kept that on purpose, so that a plain drop's target would always be its baseline less the drop. But the fleet's buyer is never the site's.

**Fix.** Holds have a programme of their own, `SHARES` in `ledger/programmes.py`. Stacking, quotes and both reports follow from that one line.

A model tester then found that the site's own contract, with no programme, was still settled for its holds, for which the fleet's contract pays too. A statement now gives holds the programme `fleet:`, and states a share of a drop as a drop, so that the two add up there too.

**Test.** `test_a_sites_own_drop_and_its_share_add_up` in `tests/fleet/test_true_reports.py`.

**Cost.** During a share, a site's plain drop has a lower target, with the difference in `stacked_mw`, and its offer is only what is unsold. A fleet's offer is lower by its sites' plain drops.
