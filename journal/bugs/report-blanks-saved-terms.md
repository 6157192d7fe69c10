# Saving a report again blanked each set of terms' figures

**Found by.** An independent model tester of the clients.

**How it showed.** Once the samples were dropped, `terms.csv` lost six figures that the cluster no longer had.

**Cause.** Only files that had fewer rows were protected.

**Fix.** `terms.csv` and `figures.csv` stay if a set of terms would lose its figures.

**Test.** `tests/web/test_proof.py`, `test_saved_figures_of_each_set_of_terms_outlast_the_samples`.

**Cost.** None measured.
