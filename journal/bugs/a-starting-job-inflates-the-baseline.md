# A baseline counted a job that had just started at its declared draw

**Found by.** An independent model tester of events, on real daemons

**How it showed.** A gang that began by reading its input was launched 10 s before an event. The baseline was 10.6% high, and a drop of 12
kW delivered 6.7 and read `kept`.

**Cause.** While a server's cap is changing its readings are late, so the best guess was the model: the job's usual draw, up to the cap. A
launch is followed by some 7 s of raises.

**Fix.** A reading that is plainly under both the job's usual draw and the cap of that moment shows a job that wants less, and it stands.
What was assumed between the launch and the first such reading is taken back out of the baseline. The bounds are as they were.

**Test.** `tests/control/fleet/test_light_starts.py`. The tester's script now reads 54.5 kW for a true 54.3 to 54.9.

**Cost.** An event in the first 2 s after such a launch still counts it at the lowest cap for that long. A meter that is slower than rated
makes the baseline a little low after a start.
