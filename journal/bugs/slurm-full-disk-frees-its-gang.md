# One server's full disk kept a whole Slurm gang from being registered

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** A job of four nodes was granted as one that can be frozen. One agent could not write its record, so the registration
ended, was made again, and ended again. All four ran through the window.

**Cause.** A rank that failed still ended the whole registration, though one that is lost already gave up only its server.

**Fix.** It now gives up only its server too, which is then capped as unregistered load.

**Test.** `test_a_server_that_cannot_take_a_job_up_leaves_the_others_registered`.

**Cost.** Outside an event the adapter tries the whole job again every 15 s. In format 3 the registration still ends.
