# Each party has its own identity

Five parties shared something with another: a retired controller its authority, a gang its port with anyone, a relay its site file with the server, a job its account with an agent that was not root, and the grid the operator's view.
Each had a failing test, but for the gang's port, which the manual admitted. [Users](users.md) had already given jobs their own accounts and tokens.

## The authority

Nothing revoked a controller's certificate, so a rotation left a thief able to pass for it to clients for up to 825 days. Now each rotation makes a new authority: it is first trusted, then signs, and then stands alone.

| option | why not |
| --- | --- |
| a revocation list | curl and most libraries do not look at one unless told to, and it would have to reach every client anyway |
| the old authority signs the new, so that old clients go on working | a client that is never updated trusts the stolen certificate for ever, and nothing shows it. Our authorities also allow no intermediate |
| one command, straight through | its second step would cut off the grid's client, which cannot have the new file yet |
| **the command stops after its first step, until `--clients-ready`** | chosen. It also refuses to go on while its own profile lacks the new authority |

The Python client reads its `ca_file` again when a certificate is not trusted, so the adapters need no restart in the middle. An enrolment token names both authorities during a rotation, since the steps by hand enrol nodes between them.

**Cost.** Every client needs `ca.pem` twice in each rotation: once to go on working, and once to end its trust in the old one.

## The gang's meeting

Its messages held only the instance's token, a small number. Anyone who could reach the port could hold a gang still, or end it with one greeting.

| where the secret comes from | why not |
| --- | --- |
| the agents' keys | two agents share none |
| derived from the cluster's key | ranks that start on either side of a rotation would get different ones |
| **drawn at placement, and logged** | chosen. A new leader gives a late rank the same one. The controller now draws from the system's generator, since Python's own can be predicted from its output |

The secret is not sent. The token's 8 bytes hold the start of an HMAC of the message, so the message keeps its size and nobody learns anything by taking rank 0's port first. Simulated jobs have no command and draw no secret, so no stored plan changed its course.
Importing `hmac` at the top of the module pulled `hashlib` into the guard, which a test of its size caught.

## What the grid sees

Status hid three fields by name. The merge added a maintainer's name, sensors' faults and lists of servers, and none was on that list. Three kinds of answer passed no filter at all.
The rule is now the other way round: the filter walks an answer by its types and hides every field of free text that is not listed as safe. A field that is added later is hidden until someone lists it. A test asks every route that the grid may use, and checks that its answer passed the filter.
Who submitted, changed or cancelled an event stays visible, since the OpenADR adapter tells its own changes from the staff's by it.

## Smaller ones

A relay or a store that enrols keeps its site file in its key folder, which deletes the code that merged two roles' files. An agent that is not root fails each job of its own with a cause, unless every daemon's address is on loopback.
It does not refuse to start, since it would then cap nothing.
