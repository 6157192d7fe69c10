# Four regressions of the last fixes

Model testers of the fixes found each on real daemons, within half an hour.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| While one reserve fired, a later one was offered 3 to 10 kW, where 32 were there. | The room for a carried depth used the metered low, which already lacks the firing, and then took the firing off again. | A firing that is under way carries its own baseline. Only reserves that have not fired carry the metered low. | `test_a_firing_from_full_load_counts_once_against_a_later_reserve` |
| `control off` replaced an owner's limit of 7,500 W with `peak_w`, on a BMC that shows limits 0.3 s late. | [The new read-back](let-go-but-still-capped.md) looked once, and took a late answer for a refusal. | It waits as long as a cap's read-back does. | `test_the_owners_limit_comes_back_on_a_device_that_shows_it_late` |
| After an upgrade, status said that the site file was ignored, and nothing could clear that. | A file now has a default for `slice_gap_mw`, which format 5 cannot hold. | The setting is compared only in format 6. | `test_a_files_default_gap_is_reported_only_once_the_log_could_hold_it` |
| A relay or store that was enrolled in format 5 could not go back to 0.5.0. | Its file said `slice_gap_mw = "any"`. | An enrolled file leaves the setting out. | `tests/cli/test_enrolled_file.py` |

**Cost.** A device that ignores a release holds the agent's power thread for up to 3.5 s at each try.
