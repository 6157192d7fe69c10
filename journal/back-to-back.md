# Parked jobs serve the windows that follow

**Problem.** A limit that needs servers off was accepted for an hour, and refused for the second of two half-hours. A staircase
was refused where its deepest step, held throughout, was accepted. A tester found it on 150 servers. On ten simulated servers
every second window of a run was refused, with 500 s of notice and with three days.

**Cause.** There were three, and each was enough.

1. A slot had to lie within 15 minutes of its own deadline, and the window before it keeps jobs paused for longer than that.
2. Each window had a slot of its own, though two that follow each other park the same jobs.
3. A window over 15 minutes away counted on every parked job coming back first.

## Options

| option | result |
| --- | --- |
| Join neighbouring windows into one limit before admission | Not built. Each has its own id, verdict and cancel, and the gate compares slots by event. |
| A longer horizon for everything | Not built. It mends only the first cause, for a fixed length, and lets any booking park jobs hours early. |
| Move the horizon, share the slot and keep servers off (chosen) | All 20 orders and staircases of `tests/control/power/test_back_to_back.py` are accepted, with time to park the jobs only once. |

**The rule.** When a window that pauses jobs pushes a slot earlier, the slot's horizon goes with it. Slots that then fall together share
their time, if the jobs of one are all among the other's. A window that is due within 15 minutes of the end of one that keeps servers off counts as near,
so those servers stay off for it. That last part is worked out from the schedule and not remembered, so a new leader knows it.

**Cost.** Jobs are parked from before the first window of a run, even if only the last needs it. That is what the harder request costs too, and a preview
says when they would leave. A reserve counts such an event from an hour before the run.

**What is left.** Windows of different scopes share a slot only where their jobs nest, so a hall's limit just after the site's may still need time of its own.
