# A Slurm job whose constraint had a colon was never granted

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** With a booking within its limit, `--constraint=CPU_GEN:SKX` waited for good beside free nodes that had the feature.

**Cause.** A feature's name was taken to be letters, digits and a few signs, so this one was read as two.

**Fix.** A name is all that lies between Slurm's operators.

**Test.** `test_a_features_name_may_hold_any_sign_that_is_no_operator`.

**Cost.** None measured.
