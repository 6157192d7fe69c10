# After going back to 0.2.0 and upgrading again, stores ignored the cluster

**Found by.** An independent model tester of restores and upgrades.

**How it showed.** After an override, a restore by 0.2.0 and a second upgrade, no store was up and no checkpoint could be taken.

**Cause.** The store still had the override's history on disk. 0.2.0 names no history, so its log looked like a replaced one.

**Fix.** This release writes its drafts to `incoming`. A `drafts` folder so shows that an earlier release has run there, and the store then
forgets its history, as an empty disk would.

**Test.** `test_a_store_forgets_its_history_once_an_earlier_release_has_run_on_its_folder`.

**Cost.** None measured.

**Tried.** Admitting history 0 with a later term would let a replaced leader back in.
