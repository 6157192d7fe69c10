# After a restore, a job that had moved to an added server ran twice

**Found by.** An independent model tester of restores and upgrades.

**How it showed.** A server was added after the backup, and a job moved to it. The roll call ended in 2 s with nothing in status, and the
job was started again beside its running instance.

**Cause.** The only evidence of missing servers was a count against the site file given to `restore`. Relays dropped their newer roster
unread, and any site change cleared the count.

**Fix.** The stores keep the inventory ([papers](../papers.md)), and relays name the servers that they served before. The roll call waits
for each missing name until it is in the inventory or declared dead.

**Test.** `test_the_roll_call_waits_by_name_for_servers_that_the_log_lacks`, once with each kind of witness.

**Cost.** Each store keeps one packed inventory.

**Tried.** Relays alone are not enough: they restart with the controllers' machines, and a relay that was added later is not dialled.
