# A controller's old certificate outlives a rotation

**Open.** An independent model tester of the operator's tools found it. After all three steps of a rotation, the command line still trusted a
controller that showed its old `tls.pem`, and sent it the operator's token. That lasts up to 825 days.

**Cause.** A rotation issues new certificates under the same authority, and nothing revokes the old ones.

| option | why not now |
| --- | --- |
| A new authority at each rotation | Every client's `ca.pem`, the grid's included, has to be replaced between two steps, or it is cut off from events. Unused enrolment tokens pin the old one. That is a new procedure. |
| A revocation list | It has to reach every client too, and browsers would not read it. |
| Short-lived certificates | Controllers would need the authority's key, so a thief would have it. |

No change on the cluster's side can tell a client what it does not ask. So the manual's table of stolen keys now states the limit, and
`tests/known/test_security_records.py` shows it.
