# Failing safe: two rules for a server

"If it loses the lease, it caps itself" was false after ordinary faults of the disk, the meter and the BMC.

**Lowering power needs only memory and the device.** The guard's loop never touches the state disk. Opening the job's folder,
reading the assignment and recording the limits each run on a `Sidetrack`, whose failure is logged and whose hang is waited for
only briefly. Looking at the job and pausing it are one piece of such work: with a timeout on each call, a loaded machine's slow
scan would never have led to a pause. The agent caps before it opens or pauses anything. If it then hangs or dies, the guard acts.

**No evidence is never good evidence.** `Capper` keeps two counts, and a server is stuck when they come to three.

| count | rises when | is cleared by |
| --- | --- | --- |
| unconfirmed | the device fails a command, or there is no reading under an unproven cap | a command that worked and a reading under the cap |
| failures | the device took the cap, and the meter is over it | a reading pinned to the cap, or a calm minute before it is stuck |

With one count, each fix undid another: counting silence made a restarted BMC stuck for good, and clearing on any low reading hid
a stuck cap under a swing.

A pause is a file in the job's folder, with [a spare in memory](bugs/no-pause-on-a-bad-disk.md) for when that takes no change. That is **superseded** by [power-in-memory](power-in-memory.md).
