# A job at full speed counts at its servers' peak

**Problem.** `full_speed` promised that no event caps the job, and three things did. Shedding capped it as a last resort when other caps were stuck.
The same last resort capped it for seconds as a very deep window opened, with no fault. And under any limit it had a cap at the most that it had
been seen to draw, so it could not grow.

| option | result |
| --- | --- |
| Delete the last resort only | The first two tests pass. The job still cannot grow. |
| Also lift its cap, and count it as seen | Not built. A job that then grows takes the site over its limit before any meter shows it. |
| Count it at its peak in floors only | Not built. The offer would have room, but the governor would hand that room to other jobs. |
| Count it at its peak everywhere (chosen) | All three pass, and a whole offer is kept though six such servers of twelve grow to their peak in the window. |

The estimator already keeps what a job is seen to want apart from the most that it may. So the rule is one line there, and one for jobs that are about to start.
The planner's cap at "its usual peak" then is the server's peak, and needs no case of its own. Baselines still use what is seen.

**Cost.** Each such server takes its peak less its draw off every offer: 1.3 kW for a simulated GPU server that draws 6.1 kW of 7.4. Other jobs give that much more in a window.
Four of them beside four servers that can only be capped leave no offer at all, so the test of stuck caps now has twelve of the latter.
Past the fault budget the event is missed, where the job used to be capped. Slurm jobs that cannot be lent time count the same way.

## The longest stall

A pattern planned a stall of 1.99 s against a promise of 2 s, and a thaw came 36 ms late on busy cores. The pattern now keeps 50 ms. The thinnest slice grows from
0.21 to 0.26 s, and the default of a quarter does not change. Jobs get the longer slice only from format 5, since an older leader would count on the shorter one.
A new leader counts the longer one always, which errs on the safe side.
