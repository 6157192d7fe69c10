# A monitor's fork passed for the process that saves

- **Found** by CI, once: `test_one_that_outlived_a_whole_save_does_not_hold_up_a_failed_one`.
- **Showed** as a failed save that was still waiting for a shell's monitor loop after two minutes. It would have held the job for ten.
- **Cause.** A process that goes during a whole save is taken to be needed, by its command line. A shell's fork has the shell's command line until its exec, so a look at that moment made the monitor itself needed. This is from reading the code. The failed run kept no record of its looks.
- **Fix.** A shell counts only once two looks have found it.
- **Test.** `tests/runner/test_bystanders.py` makes that look certain.
- **Cost.** A subshell that saves within one look, beside a twin that stays, is later waited for only as long as any bystander: 10 s, or ten times the longest save.
