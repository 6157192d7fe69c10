# The Slurm adapter reserved a node outside the site

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** With a booking ahead, a long job waited for a node that is no server of the site. The adapter kept a place for it there,
and so kept that very job off the node.

**Cause.** Whether a hold stops a job was judged by times alone.

**Fix.** A job that can use none of the site's servers is left alone, and a place covers only those.

**Test.** `test_no_node_outside_the_site_is_reserved`.

**Cost.** None measured.
