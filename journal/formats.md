# One format number, raised through the log

**Problem.** In 0.1.0 the log, links, datagrams and files each had a version that had to match exactly, so no two releases could run together.

**Options**, which were reasoned about and not built:

| option | why not |
| --- | --- |
| Each pair of daemons agrees on a version, and nothing more | It serves a link. But an entry is read by controllers that are down or not yet added, and a task passes through a relay to an agent. Links still do this, as their only readers are their ends |
| A number for each kind of data | Each needs its own list of readers, and tests of every mix. All daemons come from one package, so the mixes buy nothing |
| A command that finishes the upgrade | One more step to forget. Leaving one daemon on the old release keeps the way back open just as well |
| An entry of a new kind that raises the format | Not needed. Every entry names its format, so the first one in a new format is the raise, and an old reader refuses it by the check that it makes anyway |

**Chosen.** Each daemon adds its release and formats, packed in one integer, to a message that it already sends. An agent's goes in its reading, so it
inherits the rules for lost digests and second relays. The leader keeps none of this in the log and counts only word from the last `lease_s`,
because a daemon that is down may come back rolled back.

**A race remained,** until [each daemon was heard once more](bugs/rolled-back-as-the-format-rose.md). A daemon can be rolled back within `lease_s` of its last word, just as the last other one is upgraded. No protocol can tell that from a
rollback a moment after the raise, so both are made harmless in the same way: a daemon that is too old stops. A crash is the fault that is tested most.
A controller applies a committed entry before it acknowledges it as durable, so one that is too old is not added as a member.

**Silent servers hold the raise back,** unless drained or declared dead. A large site always has some, so an operator will have to drain them. The other way, a
rack that was cut off during the upgrade would come back to no leases.

**How it is checked.** The tests' next release deflates everything, so no reader can pass by ignoring a field. On real daemons it is a copy of the source
with one more codec in `model/release.py`. Three planted faults in the leader's count (ignoring silent daemons, trusting old word, and leaving out agents)
fail 5, 3 and 7 of the 7 simulator tests that were run against them.

The first run on real daemons asserted that power never passed the target, and saw 5,436 W against 5,400 W. The promise is 103% at
any moment and the target on average, and the test now asserts that.
