# The grid must not believe in an event that we have dropped

An event on an openleadr server with an `on_poll` handler got optIn, and was cancelled within 30 s with no word to the grid. That server answers a request for its list
with a bare response, which openleadr's other mode sends for an empty list. Reading its source showed a second way to the same end: it delivers one event
in each message, so each new event implied the cancellation of the last.

| option | why not |
| --- | --- |
| turn implied cancellation off | an open-ended event that the grid drops holds for a week |
| never believe a bare response | the same, on openleadr's usual server, whose restart empties its list |
| always cancel, and send optOut | honest, but no event on an `on_poll` server would outlive 30 s |

Chosen: only an answer to our own request is a whole list, and a bare one drops only events that the server has shown that it keeps, by giving them again.
Where a doubt remains the grid gets optOut. A polled event is therefore followed by a request for the list: after shedding begins, and before the answer. That
costs the answer one round trip.

## Whose cancellation

The adapter knew its own cancellations by its token's name, so a new token turned them into an operator's. The log has no field for a reason. But a cancellation
matters only if the grid still asks for that time, and the adapter never cancels such a part for good. That rule misjudged cases both ways, and
[openadr-mending.md](openadr-mending.md) has the one that replaced it.

## Registration

Read in the source of avob/OpenADR and of EPRI's server.

| server | a client that is registered and does not quote it | one that quotes a forgotten id |
| --- | --- | --- |
| openleadr | left to the site's handler | the same |
| EPRI | gets the same id, also from a query | is registered |
| avob | 452 | 452 |

So on avob's a restarted adapter was locked out until someone cleared the registration. Keeping the id in a file would give the adapter state, and lose it with the disk. That server
serves a registered client by its venID alone, so after a refusal the adapter asks for the id, and failing that goes on without. Neither server was run: a stand-in has their rules.

## openleadr's transport

It decodes every reply as UTF-8, and parses it whole before we see it, so an id such as `1.2.3` failed the registration and `0` read as none. We now post and check messages ourselves, and
use its parser only for reports, with ids marked as text.

## A test that failed once

`test_events_answers_and_reports` failed once on a busy machine. With eight copies at a time on one core it failed in 15 runs of 32, always because separate
test runs drew the same port, which was free when each looked. Ports are now claimed across processes, and eight of eight pass. The first failure's own log was not seen.
