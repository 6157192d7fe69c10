# The report: one arithmetic, and where it is made

The cluster's report and the plant's come from the same functions, so a difference between them
comes from the samples alone. Every drill writes both.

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
- **Work.** At 12,000 servers work lost read 4.9% for a true 6.1%, and recovery 2.4 s for 12.8 s. The
  model left out checkpoints, caps that were still moving and jobs between two halls, and a new leader
  began from full speed. With those, and five readings a second, a run gave 7.93% for 7.96% and 13.5 s
  for 13.7 s. Recovery is the first reading at 99%, not the first second's mean: routine checkpoints
  dent most means on a small site. One bug on the way: a server that fell silent while saving counted as
  stalled for ever, which put work lost 16% out.
- **Energy.** A failover's gap was unsampled, so its energy went unclaimed. Gaps up to 5 s are now
  bridged, as the verdict bridges them. Thinning kept one sample in each step, which can fall in step
  with a job's swing; it now averages. Modelling a raised cap's course more closely changed errors by
  0.02% at most, and was dropped.
- **Overlaps.** Giving the whole drop to the deepest event is simplest, but then an event that was kept
  reports no energy because a later one came. So each claims what it owed, in order of acceptance.
- **Old events.** Figures are worked out in the ledger as a trace is dropped, not by the leader as it
  closes, so that traces written by 0.1.0 get them too.
