# When to believe the site meter

A Modbus meter read in the wrong word order was known to show about 0 W, which looks like a met
target. The obvious guard is a plausible range. To see if that is enough, we swapped the words of a
million readings around 38 MW (deviation 0.3 MW) and counted those between 0.45 and 51 MW:

| format | under 1 kW | plausible | five plausible in a row |
| --- | --- | --- | --- |
| float32, watts | 53% | 1.3% | 0 |
| float32, kilowatts | 50% | 1.3% | 0 |
| uint32, watts | 0.001% | 1.2% | 0 |
| uint32, kilowatts | 0 | 0 | 0 |

So "about 0 W" is only half of it: the low word becomes the exponent, and the value is close to
random. With a range alone, a false reading would reach the leader about every 80 polls. A reading is
therefore used only as the fifth plausible one in a row. That costs four polls after a start or a
bad reading, during which the leader has the servers' meters.

Trying both word orders and keeping the plausible one was rejected: both are plausible 1% of the
time. The error only says when the other order would fit.

## Checking it against the servers

The range alone passed a meter that read one phase of three: 273 kW was "kept" against a limit of 200.
The servers' own meters are a second witness, so the leader now holds each reading against their
bounds over the last 3 s. Too low is easy, since a site cannot draw less than its servers. Too high
is loose, because cooling is real.

My first test for a frozen meter was a repeated value while the servers' sum moved by 2%. It condemned
a good meter on a steady site: the value first appeared while the servers' lagging readings were still
rising to it. The value must now also disagree with an overhead that was learnt under a steady load.

A successor used to infer "has been read" from a non-zero overhead, which rounding could give. The
leader's heartbeat of readings now carries the overhead, its age and any contradiction. The overhead
was also trimmed only while 80% of servers were verified, so it stood still at 20.6 kW for a true
23.0 kW once 18 of 43 were switched off. Only servers that are changing now hold it back.

## A broken meter that came to look right

A sweep found a 47% miss (seed 47576). The meter had lost two phases and was rightly doubted. Then the event lowered
the load until a third of servers and cooling was about the servers' sum. Ten seconds of that cleared the meter, the
overhead became 0, and the leader spent it. I thought of clearing a meter only at the load where it was caught, but a
site whose load had fallen for good would then refuse events for ever. So a meter that comes back with less overhead
waits 15 minutes, and never during an event. A value that only repeats may not lower the overhead either: a frozen
meter hid a rise of up to 2% before it was caught.

## A meter that is ahead of the servers

A sweep found three baselines 4 to 5% too high (`--large`, seed 44020138). Every rule here allowed for a site meter that lags the servers.
But a change that nobody ordered reaches the leader through the servers up to 2.25 s late, so the site meter often shows it first.
On a site of 95 kW with no overhead at all, that did three things:

| step in load | what the leader made of it | the rule now |
| --- | --- | --- |
| a rise of 16 kW | 3 kW of overhead. That is the safe side for a promise, but it also went into the record of power whenever the meter was in doubt | The record has an overhead of its own. It waits until the servers have reported a reading's moment, and moves only as far as timing cannot explain |
| a fall of 16 kW | a broken meter, for 13 s. The 3 kW made it look like a lost phase, which can mean 15 minutes of refusals | The verdict is withdrawn if the servers' reports of the next 2.25 s bear out every disputed reading |
| a rise of 15 kW | 109 kW for a second, since the rise was in the meter's excess and then in the servers' sum too | The recorded power lies between the two witnesses. The upper bound is as it was |

The first row made most of the seed's error, and only because of the second. Two of the three baselines are now within 1%.
The third is 2.1% high: the fall lies inside its ten seconds, and no meter showed it until 1.1 s later.

I first put off the verdict on an implausible reading until the servers had caught up. Then a meter that really breaks is believed for 2 s longer,
and two tests rightly failed. So it is doubted at once and cleared afterwards. The price is that a large job's end can still cause a second or two of refusals.
I also thought of making the one overhead unbiased. But where the load never stands still, a real rise in cooling would then go unseen by promises.
