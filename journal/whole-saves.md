# A checkpoint is one whole save

Model testers showed eight ways in which a torn, mixed or older checkpoint replaced a good one, or a worker went back behind it. In most, something on the job's own server was
missing, and was taken to mean "no": no record of an attempt, no orders, no verdict, no state.

## What the leader compares

| option | outcome |
| --- | --- |
| Refuse a shard with less progress than the manifest in the log | Taken. `Saved.resumed` names the checkpoint that the program was given, since one that was given the last may count afresh. |
| Refuse shards with unequal progress | Not taken. The manual never asked for equal figures. A program may call `progress` on rank 0 alone, or report its own clock, and keepers report the time that they have run. Those gangs would never be saved, and one that reports nothing would not be protected. |
| Have the ranks draw a mark at the save's meeting, and compare that | Not needed. Shards of two steps need one attempt to pass its meeting twice. Each rank now refuses a number that it has seen, and one that has lost its folder gives a restarted worker no `restore_folder`. |

These were weighed by reading, and only the first was built. The agent keeps its own comparison, through the same function. It spares an upload, and is the only one while format 5 is in use.

## Faults at drawn points of a save

`tests/runner/test_faults_in_saves.py` kills a worker, a keeper or an agent, or empties or hangs a state folder, at a drawn point of a real gang's save. On 0.5.0, 12 of 20 seeds fail:
nine with a torn checkpoint, and three with a worker behind the acknowledged one. With only the fixes of this entry, one of six seeds finished twice after its keeper was killed.
With the fixes to signals and to a job's end as well, all 20 pass.

## More meetings, beside older ranks

A gang's meeting is a numbered series of all-reduces. A rank that makes one more than its peers pairs every later question with the wrong answer. During an upgrade a gang can have
keepers of two releases, and at any time its servers can have different copies of `wattlease.job`.

| option | outcome |
| --- | --- |
| Raise the job format | Every program with a released copy of the package would fail at its start. |
| Go by the site's format | It says nothing of a job's own copy, and ranks that start as it is raised can disagree. |
| Send -1 in place of 0 for "no pause" | Taken. The greatest is -1 only if every rank sent it, so all learn the same at the same round. An older rank sends 0, and so never sees it. |

It is sent only at the TCP meeting, and never through a program's own `maximum`, which might not take a negative number. So a program that gives a `maximum` and never calls
`wait_for_gang()` makes its first save without the added meeting. That save is still failed afterwards if a rank was not ready.
