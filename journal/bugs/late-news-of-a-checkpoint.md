# A job heard of its checkpoint a whole period late

**Problem.** A real drill failed once: a job heard that a checkpoint was acknowledged when one of its two stores had just come back on an old disk.

**How we knew.** The record was gone, so we played that drill's own scenario in the simulator. It failed in 2 seeds of 59, at the same second.
In 36 of them some rank first heard of a checkpoint from its next order to save. The news is sent once, and is lost with a packet or a leader.
With hourly checkpoints it would have come an hour late, whatever had become of the copies.

| option | why, or why not |
| --- | --- |
| Leave the news out of the next order to save, unless both copies are known | That news is what stops a restarted worker from [saving over a later checkpoint](lost-release-let-a-worker-overwrite.md). Withholding it could lose work. |
| A new leader tells every rank | One message for each server at each failover, and it does not cover a lost packet. |
| **The rank repeats that it has saved, in each report, until it is answered** | It costs nothing unless the news is lost. The leader answers once the checkpoint has two known copies. |

**Result.** In 119 seeds none failed, and no rank heard from its next order to save. That order still carries the news, for a rank that is cut off until then.
