# The proof gives every set of terms

An operator cut the grid's 37 minutes to 14 s, and the report said "Promise kept. Asked for ... 14 s". The verdict was true of the terms in force, and
the page was false to its reader. The log now keeps each set, so the question was what to call such an event.

| option | why not |
| --- | --- |
| judge against the first terms, and call it `missed` | the grid itself amends, and a miss is a statement about power against a promise in force |
| a new verdict | programs switch on the five that there are |
| keep the verdict, and change the headline | chosen: `eased_by` names whoever, other than the submitter, made it give less |

Each set's verdict comes from the leader's findings that fall in its period. Judging the samples afresh in the report was simpler, but samples
carry no bounds and are dropped with age, so two judges would sooner or later disagree. The mean is judged over the whole window, so a part whose own mean
was under its target is cleared of that finding.

## Pulling a report again

After 100 later events the samples are gone, and a second pull emptied the saved table. Refusing to write over any file would break the usual case, a report pulled
during the event and again after it. The same loss comes from a thinned trace and from a grid token, which sees no jobs, so the rule is on the files and not on the cause: a table never
replaces one with more rows.

## A limit that shed nothing cost each job a second

That second was the job's own periodic checkpoint, which stalls it with or without an event. Jobs' costs now leave those out. The site's
throughput still counts them, since it is compared with the plant's.
