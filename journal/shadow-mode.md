# Shadow mode: a server with no cap under its peak

An operator could not try the product without giving it control: the guard capped each server as soon as it was installed.

## What the leader makes of a server in shadow

| option | why not |
| --- | --- |
| treat it as `BLIND`, as one whose devices have failed | its readings are then ignored, and readings are all that shadow mode is for |
| a `shadow` mask in the planner, the shedding, the raising and the envelope | a rule in each, and a cost in every round of every site |
| refuse every event whose scope has one | safe and small, but a site with one hall of three under control could sell nothing as a site |
| **its lowest and safe caps are its peak, and its job is `full_speed`** | chosen. Both are set when the inventory or the job is loaded, so no round does anything new |

That was not enough for promises. An idle server under control is held at its lowest cap, and one in shadow is not, so anything may start there. Floors therefore count it at its peak, busy or not.
Slurm places gangs itself, and one that touches a shadow rack cannot be capped on its other servers. So with Slurm a hall counts only whole.

## Switching on takes two entries

The first idea was one entry. But a server that is cut off just before it would be counted as capping itself, and never would. A flag in its reports does not help a new leader that has no report.
So one entry tells the servers, and a second counts on them, once each has answered in a term that began after the first. A change of inventory already begins a term, and leases already carry
each server's assignment, so the relay is unchanged. The price is that one silent server holds the rest back until it is off or declared dead.

## Who lets go

The agent does not lift its cap when it is told of shadow mode, since 12,000 would do so at once. It stays under control until the leader has raised it to its peak, within the ramp, or until its meter shows that the cap holds nothing.

The guard has only files and the watchdog. A site file that still says `shadow = true`, with a lost state folder, would have freed a busy server under control. So within a boot the watchdog decides, and files count only while it is 0.

## What would have been done

A second inventory and allocations, as `site apply` builds, take a Python pass over every server and job, and the page asks for the offer every 2 s. The rehearsal instead copies the present snapshot, with the four traits put back.

## What would be firm was half of the real offer

An operator who compared the two found that, and the test had not: its jobs had been measured before control was switched off. There were two causes. No job in shadow is ever paused, so each counted only by its cap.
And a job that is left alone counts at its servers' peak, which the copied view kept.

| option | result |
| --- | --- |
| pause a few jobs in shadow, to measure them | It breaks the one promise of shadow mode |
| keep the figure, and say that it is low | true, and of no use for deciding whether to go on |
| take every stop as rated | right for most jobs. For those that queue work on a GPU, the real offer is under 60% of it |
| **as the measured jobs of its workload, or else as rated, and state the part that is assumed** | chosen. On 40 simulated servers it is within 10% at every deadline. With stops that give nothing, the figure less that part is within 10%, and so is the figure itself once one rack is under control |

The hourly history still counts only what was measured. People bid from it, and its rows have no place for the assumed part.
