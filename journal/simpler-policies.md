# Comparing with simpler policies

The three policies in `bench/policies.py` are our own reimplementations, on the drill's plant. We
gave them hindsight instead of a feedback loop: a loop of our own tuning could lose for reasons that
say nothing about the policy. Each takes the shallowest setting that delivers 100%.

## The bound

The plan quoted a static bound of 3.67% for `calm`. Ours first came to 3.88%. Switching off the 300
empty servers saves 0.21 MW for no work, and brings it to 3.70%. We did not find the last 0.03.
The benchmark prints both, since the controller loses 3.92%: nearly all that separates it from the
lower bound is those servers.

| `calm` | static model in the plan | on the plant |
| --- | --- | --- |
| uniform cap | 10.7% | 10.7% |
| cap by priority | 5.8% | 5.2% |
| pause by priority | 6.0% | 6.5% |

On the plant, priority is a job's weight, and ties go in the order of placement.

## Random fleets

Of 15 fleets (`python bench/work_lost.py mixed precious misdeclared --seed 274805`), 14 were within
1.15 times the bound with empty servers left on. The first misdeclared one lost 2.48% against 1.26%,
and capping by priority beat it with 1.91%. Two of its workloads are declared at slowdowns of 0.44 and
0.49 and are truly 0.11. The loss stayed flat through the window. A slowdown is learned only from
capped jobs, so a workload that is declared dear may never be found to be cheap.

## Firm megawatts

We expected to reach twice what any simpler policy can. That holds against capping, which gives
3.9 MW at 1 s and 8.5 MW later, and against checkpointing before a pause, which storage holds under
0.1 MW at 10 s. It does not hold against freezing every pausable job, which reached 25.5 MW with the
hottest 5% cut off, against our offer of 24.7 MW. Freezing is the same lever as ours. The 25.5 is
hindsight on one choice of cut servers, with no leader or relay lost; the offer is promised
beforehand, for the worst choice.
