# Settings that a job outlives

A model tester missed three events by changing the site file under running jobs. In each, the leader worked out from the new file what had been fixed under the old.

| option | why not, or why |
| --- | --- |
| Refuse the change while any such job runs | A busy site could never correct `idle_w`. This is kept only for format 5, which has no place for anything else. |
| Log the slices with each placement | Jobs from before the upgrade have no record. And whether a spread job has slices is decided later, once its parts are known. |
| Convert old stops to the new idle power | A level near idle is logged as 0, so the figure cannot be recovered. |
| Have the change itself mark the jobs | Chosen. An unmarked job goes by the logged inventory, so a draft judges a change as the next leader will see it. |

Only the last was built. The other keys were checked by reading the code:

| keys | finding |
| --- | --- |
| `meter_lag_s`, `pause_settle_s`, `meter_bias`, `meter_noise` | Stops are measured against these too, and caps' timings against the first. |
| `min_cap_w`, `busy_w`, `ramp_mw_per_min` | They also decide whether a job has slices. |
| `cap_settle_s` | Caps' timings already name their rating. |
| `peak_w`, `safe_cap_w`, `slice_overshoot`, relays | Each lease brings them. |
| halls and racks | They decide a server's mode, so a change of mode is refused. |
| the rest | Only the leader reads them, afresh in each term. |

After a restore, the leader could have taken up the stores' later inventory by itself. It waits for `site apply` instead, since a restore is also the way out of a site file that no leader can run.
