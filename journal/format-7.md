# Format 7 runs beside nothing

## The problem

Up to 0.6.0, each release could run beside the one before. That took a codec which cut every message down to a listed layout (`model/older_format.py`, `older_types.py`, `lean.py` and `format_5.json`, 572 lines),
and 12 switches by which the format in use decided behaviour, in the leader, the runner, both schedulers' adapters and the command line.

This release changes what an order means. It was a cap and a pause, and it is now a number of watts. A leader of 0.6.0 promises on slices that a new agent no longer makes,
and a new leader would count on throttles that an old agent lacks. No codec can translate that.

## The options

Only the last was built.

| option | cost |
| --- | --- |
| Keep a rolling upgrade | The leader keeps its slices and measured stops until the format is raised, which is the code that this release exists to delete |
| Roll, but promise only caps meanwhile | Each lease and report has two meanings, and standing bookings are uncovered for as long as the roll lasts |
| All daemons together | The site takes no request for the minutes of the upgrade. No job stops |

`36a0af94` is the last commit with the codec, and `da7a4f65` the last with the switches. The leader's raising of the format stays, with its tests against a made-up later release, since the next format may well be a small step.

## What stays of the old formats

The ledger still has constants named `*_FROM_FORMAT`. None asks which format is in use. Each says from which format an *entry* is applied by today's rule, so that an old log builds the ledger that it built before.
One rule did ask the state (`takes_firing`). A snapshot now becomes format 7 as it is read, so that rule would have been applied to entries of format 5. It now asks the entry.

## Old settings

`slice_gap_mw` and `slice_overshoot` get a warning, and no error. An error would have stopped every agent and guard whose file has the line, at the one moment when all of them restart.

## Checking bookings before the upgrade

`wattlease check --backup` builds the agenda that a new leader would have, from the backup's ledger and the declared draws, and names what status would call at risk.
Asking admission again for each booking was the other way. It was not built: admission keeps slack for offers and refuses short notice, so it would name bookings that a leader would keep.

To test it, a simulated leader of 0.6.0 took its deepest event, reserve and standing limit on 100 GPU servers, each with a deadline of 10 s. The check then read its ledger, and a simulated leader of this release was asked for the same terms. Each is one run.

| jobs | booking | 0.6.0 took | this release's leader takes | the check, with throttles | with caps alone |
| --- | --- | --- | --- | --- | --- |
| only capped | reserve | 130 kW | 130 | kept | kept |
| | standing floor | 474 | 474 | kept | kept |
| sliced | reserve | 372 | 384 | kept | 235 short |
| | standing floor | 234 | 221 | kept | 239 too low |
| frozen | reserve | 469 | 435 | 28 short | 332 short |
| | standing floor | 138 | 171 | 32 too low | 335 too low |

The three events were kept by both, since an hour's notice lets jobs be parked. So the check and the leader agreed on all nine, and it is sites whose jobs may be frozen that must ease their bookings.

## What went wrong

- **Only the dialler knew of a mismatch.** A TLS client that is offered no protocol in common hangs up before the server's handshake ends. Stores dial controllers, so a new controller logged nothing about an old store. The test on real daemons found it. The listener now remembers that it offered none.
- **Running jobs could not be throttled.** A rank's record says how deep its throttle may go, and an old record read as "not at all". Every job at the upgrade would have given only its cap until it next started, so the check's "as rated" would have been false for weeks. The agent now takes the terms from the rank's launch file and replaces its slicers. Another scheduler's job has no such file, so the agent forgets it, and the leader hands it over again.
- **A dropped field in a job's status.** The job library read an earlier worker's status with `RankStatus(**json)`, and took any unknown key for no status at all. Dropping `ended_when_told` would have made a restarted worker forget its last save. It now ignores unknown keys.
- **Some messages are stored.** `Start` is in each rank's launch file, as a list, and the runner reads a file that it cannot decode as no file. So a dropped field would fail silently. The fixture of 0.6.0 checks its last fields.
