# While its saves failed, a program took one step a minute

**Found** by a model tester, on real daemons. The program loaded for 62 s, and its server could not reach the stores.

**Cause.** A save was tried again within 60 s, whatever a try cost. Each order waited for the load, and stopped the program at its first step.

**Fix.** After a failed try, an unmodified program works for three times as long as that try took, up to 10 minutes. To answer the retry with the files of the last try was rejected, since after a long outage that would pass old work for a fresh checkpoint.

**Cost.** Its first checkpoint after such a fault can come that much later.

**Test.** `test_a_program_whose_slow_saves_fail_is_left_to_work_for_most_of_the_time`.
