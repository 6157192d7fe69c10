# On a read-only disk, a finished job ran again and a failed one never did

**Found** by a model tester, on real daemons.

**Cause.** The keeper leaves its exit code in memory too, but that note counted only once it had been copied to the disk. And a rank was forgotten only once the disk had taken its stop, so the leader never had its proof.

**Fix.** The note is read where it is. A stop that the disk refuses is noted in memory, once no process is left, and the disk is tidied up when it is back.

**Cost.** None. On a disk that cannot even be read, a stop still waits.

**Test.** `test_an_exit_code_counts_though_the_disk_cannot_take_it`, and the test of a stop before it.
