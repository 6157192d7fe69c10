# A refusal gave the grid's baseline as the floor

**Found by.** an independent model tester of the page

**How it showed.** With nothing feasible it said that power was firm down to the baseline.

**Cause.** The floor was worked back from a drop of 0.

**Fix.** It says that no drop is firm.

**Test.** `test_a_refusal_with_nothing_on_offer_names_no_floor`.

**Cost.** None measured.
