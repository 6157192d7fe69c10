# An OpenADR adapter with no state of its own

## Where it runs

Inside the leader, the adapter would stop polling at every failover and put lxml and a scheduler
on the log's event loop. It is a client of the API instead, so a failover is one slow call. The
price is one more daemon, and that a dead adapter takes no new events until it is restarted.

## What it remembers

A restarted client sees every live event as new. A file of its own could disagree with the log, so
the ids of our events carry what it needs: `openadr/EVENT/MODIFICATION/3of5`. Each round reads the
log by prefix and does what is missing. A test cuts it off after every change, with the answer lost.
[openadr-modifications.md](openadr-modifications.md) has how a modification is applied.

- An id with only the interval's number is not enough. After a crash half way through one change
  and a refused second one, the half-made version would pass for the standing promise. The `of5`
  tells whether a version is whole.
- Submitting a replacement and then cancelling the old event at once leaves a gap: the new window
  opens one ramp-up period later, and the leader may raise power until then. The old one is held
  until the new one is due.
- There is no request for several events at once, so all-or-none is submit in order, and cancel on
  the first refusal. An event refused at a later interval can dip power for a moment.

## The ramp-up period

The schema says only "before or after the event start time". openleadr takes it as before: an event
is `near` from the start less the ramp. Read that way alone, an event that starts now is overdue on
arrival and always refused. Read as after, a booked event is late by the whole ramp. So it comes
before the start if the grid gave notice, and after it if the event begins within a second of being
issued. The schema gives a delta no sign either, so the site file must.

## Found in openleadr 0.5.36's source

| trap | what we do |
| --- | --- |
| `_on_event` wraps all events in one `try`, and on any exception opts out of them all | our own loop |
| its parser turns the id `007` into 7, raises on `1.2.3`, and stops reading units at the first signal without one | read the validated XML ourselves |
| `parse_duration` takes a month as 30 days; msgspec's parser refuses even `P0Y0M` | a parser for the schema's own pattern |
| `created_event` returns nothing, whether or not it got through | a hook sees whether a reply came |
| templates escape nothing | we escape ids and names |
| the server sends a change once, even if the reply is lost | ask for the whole list after any failure, and every 30 s |
| `add_raw_event` always replaces the active period, which drops the ramp-up period | documented; `ramp_up_s` is the fallback |
| the server does not move an event's modification time | a change is dated by the poll before it |
| its reports run on a cron rule, share their points, and wait for an exact number of values | we keep the requests and their times |
| a silent server holds a request for 10 s | our own limit of 4 s |
| its TLS context has Python's ciphers, which leave out the profile's RSA suite | our own HTTP session |
| its report worker dies on an empty reply, and never sees a cancellation in one | our own worker, beside the polling |
| `created_event` always says 200 OK | we write the answer, with a code and the reason |

At first we had only the schema and openleadr, and left implied cancellation off, on the guess that
a wrong hold only costs work. It cost a week of it for an open-ended event, and rule 61 of the profile
requires the cancellation. It is now on.
