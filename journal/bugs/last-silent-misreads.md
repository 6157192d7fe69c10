# Five more files were misread with no warning

**Found by** a model tester, as leads beside [the first such finds](files-that-were-misread.md).

| the file | how it showed | cause | fix |
| --- | --- | --- | --- |
| A meter's, with one row of two hours | Two hours' energy counted in one | An end may be an hour out where the clocks change | Such a row must be followed at once by the next, in real time |
| A schedule with no ends, and a closing `00:00` under its own day's date | The day's last limit ran until the next day's first | Rows are sorted | Refused, unless the whole file is newest first |
| A schedule with `6,000` before an ignored column | 6 kW | The row had as many cells as the header | Refused |
| A history with a `duration` of `2.5` or `90` | Seconds | A bare number was always seconds | Only whole numbers under `sacct`'s headings are |
| A history from `sacct` with steps and no `JobID` | Steps counted as jobs | Only ids told them apart | Refused if two rows in succession have one start |

**What failed.** To demand `JobID` of every file from `sacct` also refused sound ones that the tests already had.

The first rule for `6,000` went by the next heading, so it refused `30,1` under `note` and missed `description`. A model tester found both, and it now goes by the next cell.

**Cost.** Some sound files need `24:00`, a unit or `JobID`.

**Tests.** `tests/settlement/test_misread_files.py`, `tests/config/test_schedule_file.py` and `tests/sizing/test_job_history.py`.
