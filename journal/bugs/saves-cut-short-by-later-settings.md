# Slices could cut a save short under a kubelet's new settings, or an owner's deep slices

**Found by.** A model's reading of the manual, which called it a limit.

**How it showed.** In tests, a busy node went on slicing after its kubelet's grace had been shortened. A Slurm comment got slices of 1%, in which a `KillWait` of 150 s leaves 1.5 s.

**Cause.** A node read its kubelet's settings only until they had passed once. A comment could set any `least_run`.

**Fix.** Nodes read the settings every 5 s. A comment cannot go deeper than the site's rule. A node with no process called `kubelet` must still take the site's word.

**Test.** `test_a_busy_node_stops_slicing_once_its_kubelet_would_cut_a_save_short`, and `test_an_owner_gets_no_deeper_slices_than_the_site_has_allowed_time_to_save_for`.

**Cost.** Each slicer lists the processes every 5 s. A node that stops slicing for this is a failed pause to the leader, until its stop is next measured.
