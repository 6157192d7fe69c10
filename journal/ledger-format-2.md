# Reading format 1 with format 2's rules

**Problem.** New fields with defaults are enough to decode an old log. They are not enough to replay it.
Each controller takes its snapshots at its own points, so after an upgrade one has the old code's result
for an entry in its snapshot, while another applies the same entry with the new code. Any rule that changed
makes them differ.

The worst case is the fix for long jobs. Finished jobs were forgotten by number, and now go in the order in which they ended. An old
log can submit an id again once its writer had forgotten it. A replay that still knew the id would skip that
entry, and give every later job a number one too low, so that placements and checkpoints landed on the wrong jobs.

**Options.** Letting a submission replace a finished job of the same id would hide the difference, but a
repeated entry could then run a job twice. Keeping finished jobs in order by moving them in the table would
reorder the job list under a client that pages it. Chosen: the snapshot lists finished jobs in order, and an entry of
format 1 keeps the effect that it had when it was written.

**How it is checked.** `tests/formats` holds a log that 0.1.0 wrote, with that release's own reading of it, and
compares every old field. Its first run found a rule that had changed unnoticed: another scheduler's job no longer
got a line in the audit record, so a replay dropped those lines.

**Refusals** are bounded by count for each submitter, not by age. At the API's limit of 200 requests a second, a day of them would be 17
million. One bound for all would let any token's flood change the answer to another's retry.
