# An amendment between a drop and a limit sold power twice

**Found by** two model testers, one at a site and one at a fleet. In both, every verdict read `kept`.

| what showed | cause | fix |
| --- | --- | --- |
| A drop was amended to a limit that applied 30 s later. Another programme's drop in that time was stacked on nothing: 24 kW sold, 13 given | Stacking took the newest terms for the whole window | Earlier terms count for as long as they apply |
| A fleet's limit was amended to a drop at the same level. A site's own drop did not add to it: 60 kW sold, 41 given | Nothing deeper was asked, so the limit's holds stayed, and those add to nothing | Such an amendment gets new holds |

**Cost.** At a fleet, that amendment now needs its sites, and can be refused.

**Tests.** `test_a_drop_that_is_amended_to_a_limit_*` in `tests/control/events/test_programmes.py`, and `test_a_limit_that_is_amended_to_a_drop_*` in `tests/fleet/test_true_reports.py`.
