# The report: one arithmetic, and where it is made

The report and the drill's checker call the same functions, so a difference between the cluster's
report and the plant's comes from the samples alone. Every drill writes both.

- **Ramp.** The checker looks for the largest rise within one second, which is 0 for samples 1.02 s
  apart. The report takes power to rise evenly between such samples.
- **Gaps.** The first version called any step over 2.5 median steps a gap, and claimed no energy for
  it. But the log thins a long event's samples, so the oldest of them would have counted as
  unsampled. Steps are now judged, and samples weighted, by their neighbours' spacing. Reading that
  code also showed that the thinning halved the oldest samples again each time, and would have lost
  the shed of a day-long event; it now thins evenly.
- **On the controller or not.** A download from the page is made on a controller, on a thread, which
  still shares the interpreter with the log. The longest time for which it held another thread up,
  in CPU time, against an election timeout of 300 ms:

  | samples | jobs | page | samples.csv |
  | --- | --- | --- | --- |
  | 1,800 | 40,000 | 15 ms | 14 ms |
  | 14,400 | 4,000 | 15 ms | 61 ms |
  | 604,800 | 4,000 | 194 ms | 794 ms |

  So a week of unthinned samples could cause an election. The log's bound of 8,000 samples is what
  makes this safe, with at most two reports at once.
- **What does not agree.** At 12,000 servers mean power was 0.04% off the plant's meter, but work lost
  read 4.9% for a true 6.1%, and recovery 2.4 s for 12.8 s. The report labels both as estimates.
