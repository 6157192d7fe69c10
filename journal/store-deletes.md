# The leader never tells a store to delete

A message to a store can arrive late, or from a leader that has been deposed. "Delete shard X" and
"keep only these" are both unsafe then: X may be the copy that a later leader relies on, and the list
lacks everything written since. A term check does not close the hole, because a store on an old disk
has forgotten the newer term.

So the leader sends only committed facts that stay true: a job's token is at least T; its
acknowledged checkpoint is at least N; it has ended; every unlisted job between two numbers has ended.
The store deletes what those facts make useless. It needs no terms and no ordering.
`test_replaying_every_old_message_deletes_nothing_newer` replays a whole history backwards.

The price is garbage that no such fact covers, until the job's next checkpoint:

- shards of failed attempts, since a store cannot tell one from a manifest about to commit;
- a spare copy on a store that came back after its shards were copied elsewhere. Repairs and
  restores ask every store, so a spare can be the copy that saves a job.

A file's name includes its digest. A late write with the same key and other bytes lands beside the
acknowledged copy, so no rule is needed about who may overwrite.

The same message carries the fence, the delete and the audit: for each job it lists the shards that
this store should have. That closes a race which a separate audit would leave open, in which a store is
wiped and audited after its receipt was accepted and before the manifest commits.

A fence that cannot be saved is still enforced and confirmed. Otherwise one full disk would stop every
job start, and a restart brings a new boot id, after which all fences are sent again.
