# The load of a held scope is followed server by server

A drop is owed from the load at its start. A scope that is held has no free readings, and its load was followed by jobs' ends and starts
alone. Each other way for load to change was then a short drop that read `kept`.

**The rule.** Each server has one figure in the load: the mean of its last ten free seconds. A second is free for a server when nothing holds its
gang back, whatever the rest of the scope does. A job takes its figure with it when it moves, and takes it away when it ends. While any scope is held, followers
are told every figure, so a new leader goes on from the same ones. What is still a guess is logged as one, and a guess that turns out
wrong, or cannot be checked at all, rules out `kept`.

**What it does not see.** A job that is capped, paused or parked counts as it last drew. That is the baseline's own definition, and to doubt it
would make every second event of a pair `unknown`. A frozen meter stands in both the baseline and the window, so it moves the baseline and does not shorten the drop.

**Tried.** To follow a moved job from its first reading. A job that reads its input again after our own move then looks like a fall in load, so it is
followed only once it is back at its figure.

**Cost.** Six bytes a server to each follower, once a second while a scope is held: 72 kB a second at 12,000 servers. In format 3 they are not sent.
