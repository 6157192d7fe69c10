# The baseline is a range while servers are unread

**Problem.** A job that ended on one silent server of twenty left the baseline 3% high, and one frozen meter of four left it 20% low. While servers booted after a power cut, it read 27.8 MW against a true 7.7, and a drop from it read `kept`.
The simulator saw none of this, because it excused a whole peak for each silent server.

No better guess exists: a silent server whose job has ended sends the same nothing as one whose job goes on.

| option | why not |
| --- | --- |
| Count a silent server as idle | a cut of 5% would deepen every target by 4%, though those jobs nearly always go on |
| Refuse drops whenever a server is silent | the brief promises events with 5% cut off |
| **Keep the likeliest figure, and state both bounds** | chosen. The simulator now holds the truth to the stated range, with no excuse |

A drop is refused when the *lower* bound is further down than the fault budget explains. I first meant to test the range's whole width. But a baseline that is too low only makes the site give more,
and coarse meters under waiting jobs would have refused drops for no one's good. For the same reason a meter that repeats a plausible reading is believed: a BMC with 25 W steps under a steady job does that for minutes.

**Cost.** After every relay has been dead for most of ten seconds, a drop is refused for up to ten more. That is past the fault budget, and a limit is still accepted.

## Wrong figures that turned up with it

| what was wrong | cause | fix |
| --- | --- | --- |
| A report took switched-off servers away twice, down to negative power | The leader subtracted their last draw from the relays' tallies, though a restarted relay had never counted it | Subtract only from the part of a tally that was not fresh |
| Plan 61230209's baseline was 29% low | The same subtraction, applied to seconds in which those servers were still on. I inferred this from the plan's periods and reproduced it directly | The same |
| Plan 83411004's was 2.7% high | Seven servers whose slices never stop were paused to be measured. They show no edge, so their readings were not used for 14 s | Such jobs are not measured, and a reading that is not used widens the range |
| 1.5% high, 2 s after a recovery with new jobs | Their unmeasured slices counted as giving nothing until the next reading | Estimates, unlike bounds, take them as rated |
| 0.5% low on average with the relays dead | Relays renew some leases after their last digest, so lapses were dated 0.25 s early | Allow for that when most servers are silent |
| Capping unregistered load cost eight times what it did | Its speed was worked out from the server's peak | Previews and reports share one formula, which starts from what the load drew |

## Breaches of the envelope

Each plan passed once the warm-up had changed, so I traced it on a commit where it failed, and `tests/control/fleet/test_envelope_causes.py` tests the cause.

| plan | cause | fix |
| --- | --- | --- |
| 2002107 | After a restore, a sliced job that the log lacked counted as idle | It counts at its cap until the roll call ends |
| 2009501 | Slices that had only just been ordered counted at their tops, and also as filling the gaps of older ones | The present ripple leaves them out |
| 83410827 | Two of three caps in a hall were ignored at once. Four deviations cover only one, though two happen in one wave of 400 | Cover whole servers, as floors do |
| seed 193 | A cap's fall was dated from the declared draw, though the meter already showed more | Start from the reading |
| 91300005 | A new leader knew that a server was still falling under the last one's cap, but trimmed that cap by 1 W and took the fall to start from the cap | The cap's course starts from the reading too |
| 91300276 | The same for a server that had taken the last leader's raise, and was first heard with a lower cap | The same |
| 47103562 | The check was wrong. It excuses a job that draws more than declared until it has been watched, and dropped that excuse the moment the job ended, while its draw was still falling | The excuse lasts 0.6 s longer |
