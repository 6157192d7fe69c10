# Holding a new format back in one place

**Problem.** Format 3 adds dozens of fields, kinds of entry, tasks and replies, and a column to the readings. While any daemon runs 0.2.0, none of it may
reach that daemon or the log: 0.2.0 stops at an entry that it cannot decode, drops a whole lease for one unknown task, and would read a longer row as garbage.

| option | why not |
| --- | --- |
| A check of the format wherever something new is used, as the manual asked | Each is a chance to forget, and only a mixed cluster shows it |
| A mark on each new field and kind | The same chance, moved to the declaration |
| A copy of 0.2.0's types | About 150 structs, kept for ever beside their successors |
| Walk each value in Python, and drop what a list does not name | Reasoned, not built: a snapshot is written on the consensus loop, and has 20 fields for each of up to 200,000 jobs |
| Chosen: derive the old types from today's and a list that 0.2.0 itself printed. Encode, decode as the old type, and encode again | |

All three passes are in C. What is not on the list is new, so nobody has to say so. A test holds each cut-down type to the layout that 0.2.0 described,
which catches a field that was retyped or moved.

**Dropping is not always right.** A field of a message can go, since its default is the old behaviour. A field of a job, an event or a rating is something that a
user asked for. The structs that forbid unknown keys are exactly those, so in them a later field must be at its default, or the request is turned away.
Slices are the exception: to allow them is a permission, and `never` keeps every limit that the job stated. Otherwise no default job could be submitted
during an upgrade.

**Two things were missed at first.**

- The packed inventory is bytes inside an entry, so cutting the entry left new ratings in it, which 0.2.0 refuses. It is now unpacked and cut too.
- A relay answered in the format of the report, and an agent starts in its oldest. That was harmless while formats differed only in their encoding. Now a restarted agent
  could be sent a `Start` without its pattern, and run as never paused a job on whose slices an offer rests. The relay now answers in the format in use if the agent's build reads it.

## The default that was never written

`JobSpec` omits defaults, so 0.2.0 stored and sent an explicit `never` as nothing. A new default would have sliced those jobs.

| option | why not |
| --- | --- |
| Change the default, and mend what format 2's decoder returns | Specs are also in agents' folders and in stored plans, which pass no codec |
| A third value for "not said" | It reaches every test of `pause != "never"` |
| Chosen: decoding keeps `never`, and the field is now always written. Only the constructor, the command line and the API's parser give `slice` | |

On the wire, a 0.2.0 client's `never` and a plain HTTP request that says nothing differ in one way: the client always sends `servers`, and only another scheduler's
request needs it. So a body with `servers` and no `pause` keeps `never`. The `User-Agent` would have served too, but a proxy can change it, and the wrong guess
would then slice a job that had said no. The size of a spec decides when finished jobs are forgotten, so it is still counted without the `never`.
