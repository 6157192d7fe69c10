# Bounds and guesses

Most events that were accepted and missed with no fault had one cause: a best guess stood where a bound was needed. The guess was a measured draw,
a rated freeze, a rated cap's speed, watts that a capped server "withheld", or a snapshot from before the last change.

Three rules now hold.

- **Measuring may raise a bound, and never lowers one.** `FleetSnapshot.draws` is for promises, and `likely` for estimates. What is unmeasured gives nothing.
- **Nothing is judged beside a change that the schedule cannot see.** Events and starts count as they are decided. For moves and drains, all judging waits one commit.
- **A rise is charged at its fastest and for as long as it may take,** by whole gangs, and a save until its job is seen at work.

## What was not done

- A booked drop's target and floor still do not come from one forecast. The target follows the meter, and starts and moves each have their own allowance.
  A forecast from the model alone would differ from the metered baseline by more than an offer's slack.
- Jobs that end by themselves can still leave a booked drop nothing to take. The only load that is sure to be there is that of idle servers that can be switched off, and
  accepting against that alone would refuse most booked drops on a site without switches. That refusal was not built, and so not measured.
- The ramp's parts share one limit, but no one function adds them up, and the simulator checks only the true rise.
- Nothing measures how long caps take. The four plans with slower caps pass, with no rule aimed at their deadlines.
