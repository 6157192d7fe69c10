# One root, and a key for every pair

A server runs strangers' jobs, so its key must be worth no more than that server. Every lease and report
must be authenticated, 120,000 of each a second at the largest site.

| option | why not |
| --- | --- |
| one key for the cluster | any server could grant leases |
| a signature on each message | an Ed25519 check took 46 µs in the first trials, against 0.5 µs for keyed BLAKE2s |
| mutual TLS to each agent | in those trials 12,000 agents took 48 s to reconnect after a kill |
| a key for each server, shared with its two relays | either relay could then pass for the server at the other, and every store would need every server's key |

**Chosen:** a tree. A relay or store holds one key, and derives from it the pair key of whoever calls. An agent
holds its pair keys and nothing from which others follow. A test derives all that it can from each kind of stolen file,
two levels deep, and finds no pair that the owner is not in.

The price: an agent's file names its two relays and the stores, so it must be issued again when those change.
An agent checks at start that it has keys for the relays that the site file gives it. Nothing is encrypted.

## Rotation

Two steps (accept both, then drop the old) leave no moment at which to start sending with the new key, so there are three.
The first whole-cluster test of it showed all of a controller's links going down together for 53 ms at the last step:
links kept their generation until it was dropped. A slower reconnection would risk the 300 ms
election timeout. Now a link on an older generation dials its successor at the second step and serves until that is up.

## A relay's remit

Writing down what a stolen relay key allows showed a gap that keys do not close. The leader merged whichever rows a digest named, so
one relay could misreport the whole site, or stop the leader with a row out of range. The controller now drops a digest that names a
server which that relay does not serve.
