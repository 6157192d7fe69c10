# Meter files, schedules and job histories were misread with no warning

**Found by** a model tester, who wrote one load in the ways that utilities export it, and settled each. Nine scripts showed these, and the leads beside them gave the rest.
They have one cause: a reader took the likeliest meaning of a file that could have two. Each now reads it rightly, or refuses it by name.

| the file | how it showed | cause | fix |
| --- | --- | --- | --- |
| A meter's, with a day of revision beside the day of use | Every reading was a day late, and 1,000 EUR became a penalty | The nearest date was taken | `meterfile/dates.py` asks for `date_column`, unless one date is named after the time, or the others are the ends' or never change |
| `UTC + 01:00`, or a true minus | Read as UTC | The pattern matched the bare word | The offset is joined up first |
| Hours 0 to 23 that are said to be ends | Read as starts | Only the heading was consulted | So are the notes and the contract |
| 9999 among larger readings | It sank the baseline | A marker could only be far above | It may be far from all others on either side |
| `2027-01-09 14:00-15:00` | Refused with a false cause | The end looks like an offset | One cell cannot tell, so the column does: no zone has three offsets |
| A local date with a time in UTC; `Start` beside `End (UTC)`; a row of three hours; `Scale factor` | Hours or amounts were wrong | Not looked for | The second is read, and the others refused |
| A schedule with `TZ`, `ENDDATE`, `rack` or `programme` | The wrong hours or scope were booked | Only some whole words were telling | More words, also run together |
| `6,000` with no quotes; `5:00 PM` to `5:30`; `12:30` to `1:00` | 6 kW; 12.5 hours | Each has a valid reading | Refused |
| A history with steps, under `servers` or with ids cut short | 191 kW firm, for 12 | `12.0` may be a spreadsheet's job 12 | It is a step below job 12's own row. A cut id is refused |
| Two exports joined | A job ran for ever | Ids were not compared | One row for each id, start and servers |
| Dates and times in separate columns; a QOS in another case | Jobs vanished, or lost their rule | Both were accepted | Refused. A lone bare date passes, since spreadsheets write midnight so |

**What failed.** A tester of these fixes found three silent regressions in the first draft. It preferred whichever date varied, which in a file of one day is the wrong one.
It took 999.4 for a marker, and merged counted tasks that shared an id. It also refused several sound layouts. All are mended.

**Cost.** Some files that happened to be read rightly now need `date_column`, or must lose a column. `plan` keeps a key in memory for each job.

**Left.** `6,000` with no quotes is 6 if the row then has just as many cells as the header. A meter's row of two hours passes for a change of clocks. In a schedule with no ends, a closing `00:00` under its own day's date counts as that day's first row.

**Tests.** `tests/settlement/test_misread_files.py`, and the last tests of `tests/config/test_schedule_file.py` and `tests/sizing/test_job_history.py`.
