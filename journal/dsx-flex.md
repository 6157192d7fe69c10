# DSX Flex: a schedule on top of one numbered limit

## The problem

The design took DSX Flex for a stream of limits, of which the latest wins. Its schema (1.7.0) has more. A target has an interval, which may lie ahead and may end.
A message has many targets, for many feeds. All data is signed. And MQTT delivers at least once: a message can come twice, and a retained one comes again at every login.
The cluster keeps only one limit and its number. None of this may ever bring an older limit back.

## Where the schedule lives

| option | why not |
| --- | --- |
| In memory | After a restart a cut never ends, and a booked one never starts. |
| At the broker, in our own retained status | A broker need not keep anything, and "nothing is retained" cannot be told from "not yet delivered". |
| As a wattlease schedule | A schedule can be refused, and DSX Flex has no refusal. It would start and end with the adapter dead, though, which the chosen way does not. |
| **In a file, fenced by the cluster's number** | Chosen. It is synced before the broker gets its acknowledgement. paho sends that only when the callback returns. |

aiomqtt was the first choice of client. Its callback only queues the message, so the acknowledgement goes out before anything is saved. Hence paho itself.

## Numbering

The first four were ruled out on paper, and never built.

| number | how it fails |
| --- | --- |
| the adapter's clock | A retained message, or a restart, gets a new number and undoes a limit set by hand. |
| the message's time | One message gives several limits, at its start and its end. |
| the time at which the target starts or ends | With an old file, the end of a replaced target outranks the message that replaced it. |
| the cluster's number plus one | After a crash between the commit and the save, a limit is sent twice under two numbers. |
| **the newest message's time, or our last number plus 1,000; saved before it is sent** | Chosen. A resend has the same number, so the cluster ignores it. |

The gap of 1,000 tells two things apart. A number inside it is a limit set by hand. A number past it means that our file has missed a message, and then the cluster's
limit is adopted as a target with no end. Fencing alone was a wrong guess: with an empty file, a retained old target is superseded, but stays in the schedule, and the
next message about tomorrow would have sent it under a high number.

The first draft adopted any limit that it found. One set by hand before the first start then lay under every later target, and came back when they ended.
Now only a number that can be a time is adopted.

## What the schema leaves open

- **Overlaps.** It says only that a target with no end stands "until replaced". Here a newer target replaces an older one only within its own interval. The other reading would lift today's limit when tomorrow's is booked.
- **Zero.** `minimum: 0`, but "must be > 0" in words. It is refused: an unset field in Go is 0, and would pause the whole site.
- **`best_effort`.** It means shedding without ending jobs, which is all that wattlease ever does.
- **The signature** covers neither time nor id. Refusing a signature that was seen before would refuse honest repeats, since RS256 is deterministic. So the manual asks for rules at the broker.

## Checked

31 statuses, 9 alerts and the tests' command were validated against the published schema with `jsonschema`, formats included, and all passed. The schema is not in this repository, so that was done once.
