# The restart rule

## The problem

Raft assumes that a disk keeps what it fsynced. A restored machine image does not, and cannot be told
from a good disk. So every start must catch up before it counts. The first rule waited for an answer
from every other member, which leaves five members stuck after a power loss with one of them dead.

## Options

Each ran the same seeded schedules (`python -m tests.raft.schedules KIND COUNT`), with at most one
unrepaired disk at a time.

| rule | KIND | schedules broken |
| --- | --- | --- |
| trust the disk | `PlainRaft` | 423 of 4,000 |
| wait for all | `WaitForAll` | 0 of 4,000 |
| a majority of answers, restarts known only at first hand | `NoCrashVectors` | 124 of 4,000 |
| crash vectors, and the fewest answers that meet every quorum | `FewestAnswers` | 11 of 4,000 |
| crash vectors, and a majority of the members without itself (chosen) | `Node` | 0; the count is in docs/controllers.md |

Each failing rule also has a short story in `tests/raft/test_restarts.py`.

**Without crash vectors,** a follower acknowledges an entry, loses its disk, and recovers from three
members that lack the entry. One of the three then gets it, and the leader counts both. With them,
that second acknowledgement carries the news of the restart, and the leader drops the first.

**The fewest answers** differ from a majority only for even sizes: two of three among four members.
That meets every quorum of those four, but not every quorum of five once a member has been added, and
an old disk does not know that one was. A majority meets both.

Not built: making a restart raise the term. It would void old acknowledgements too, but every restart
would depose the leader.

## What is really safe

Crash vectors alone allow any number of lost disks, if only members that have recovered may answer.
Then nothing comes back from a total power loss. Letting recovering members answer brings in the
assumption of one bad disk at a time: if this disk is good the member needs nothing, and if it is bad
then every answer comes from a good one. Two things narrow the damage past that. A member that knows
its disk was empty vouches for nothing, so two empty disks of three stop the cluster, where waiting for
all would go on without entries that only those two held. And answers that arrive during the final wait still count.

With two members there is no safe rule for a bad disk: the other may have missed the addition of a third.

## The schedules

At first they never lost an entry without crash vectors (1,500 schedules): the window is a few
milliseconds wide. An action that spoils a disk in the middle of a round, with the leader's links at
different speeds, took that to 66 of 2,000. It was written with that hole in mind, so the rate says
nothing of how often it would happen in use. It found the first bug below as well.

| bug | found by | test in `test_restarts.py` |
| --- | --- | --- |
| A follower that stood and lost kept its state for the old leader, and answered that one in the new term, for ever | 1 schedule of 2,000 | `test_a_member_that_stood_and_lost_answers_the_new_leader` |
| "The highest last term is the best log" is false for a member that holds committed entries of an old term but not yet the entry that committed them. It tried to copy a branch that had lost, and stopped as diverged. Waiting for all had the same fault | 1 of 50,000, after 10,000 had passed | `test_a_log_on_a_branch_that_lost_is_not_copied` |
| After an override, the old members' crash vector outranked the founder's boot id and deposed it | its test | `test_an_override_replaces_the_old_history_everywhere` |

The schedules do not cover overrides, clock drift or fewer than three members.

## Two bad disks: why no rule closes it

Of three members, the two that hold an entry can both be put back to before it. No copy is then left, so no rule can keep it.

Of five, an entry may be on A, B and C alone. Put A and B back, and leave C down. The disks and messages of A, B, D and E are then exactly those of a
run in which the entry was never made, and C died in a power loss. A rule must do the same in both. If it goes on, it loses the entry in the first. If it
waits, five members do not come back with one dead, which is the commoner case and is promised. With two members, the same argument
holds for one old disk, while the other has missed the addition of a third. An *empty* disk knows itself, and [waits](bugs/empty-disk-led-alone.md). `tests/known/test_two_old_disks.py` is the run with five.

A witness outside the members, such as the relays, could turn some of these losses into a stop. It would have to sync every commit to close them all.
