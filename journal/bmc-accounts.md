# BMC accounts, and BMCs with two systems

Testers showed three faults on real daemons and fake BMCs. We then served the replies that NVIDIA's libredfish has recorded from eleven real BMCs to our client.

## A stale password locked the account

Each process sent a refused password three times in 4.5 s and then once a minute, and a restart forgot that. A BMC that locks after five refusals locked within 20 s.

The recorded policies differ too much for one wait:

| BMC | locks after | forgets refusals after | stays locked for |
| --- | --- | --- | --- |
| Dell, Lenovo, GB200, GH200 | never | | |
| Supermicro | 3 | 30 s | 30 s |
| DGX H100 | 5 | 30 s | 30 s |
| BlueField, NVLink switch | 10 | not stated | 600 s |

| option | refusals in a row, server and leader | why not, by reasoning |
| --- | --- | --- |
| never send a refused password again | 2 | A busy BMC refuses a good one now and then. One such answer would leave a server with no cap until someone came |
| three tries on the server, and one by the leader | 4 | The leader reads a server that is off every 2 s. One stray refusal would hide that switch for the whole pause |
| two tries each, and then always 16 minutes | 4 | A BMC that refuses everyone for a minute after its own reboot would cost 16 |
| **two tries each, and then as long as the BMC's policy needs** | 4 | chosen. The pause is 65 s or 125 s on the servers above, and 16 minutes only where nothing is stated |

A saved file ends the pause. The agent and the guard count in one note in memory, which names the file by its inode and time and holds nothing of the secret.

That alone would have made the other order worse: with the file changed first, the new password is refused twice, and the pause begins just before the BMC learns it.
So a process keeps the password that works until it is refused. In that order there is now one refusal for each process, and no lost reading.

Left: each new leader adds two refusals, since the count is not in the log. Supermicro's threshold of three can still be passed, and its lock ends before our pause does.

## An account that may only read left servers off

The leader took a switch that answers a read for one that can bring its server back.

| way to learn the right | why not |
| --- | --- |
| read the account's role | Roles and their privileges are the vendor's, and a read-only account may not see them. It shows no missing licence |
| send a reset with no type, or a made-up one | With no type a BMC may do its default reset. A made-up one may be refused before the rights are looked at |
| **send `On` to the running server** | chosen: it is the very request that will be needed |

Success, and 400 or 409 that names no privilege, licence or parameter, count as proof. Anything else makes the switch of a running server unreadable, which the leader
already knows how to treat: it is not powered off, and offers do not count on it. `Off` is still told, since that frees a dead server's job. So neither the port nor the leader changed.

In the testers' case 2 of 2 empty servers stayed off. Now none is powered off, and with the right both go off and come back.

The costs: the leader rereads each such switch as often as every 2 s, 64 at a time, as it does any that fails. Until it has first tried a switch, at 50 a second, it counts on it.
Status does not name the cause, which is only in the log. No real BMC has been sent `On` while running.

## Two systems

The recorded DGX H100, GH200 and GB200 each list the host and `HGX_Baseboard_0`, and all three were refused. The board has no reset action in any of them, so the only system that has one is taken.
`Bios` would have told them apart too, and `Boot` would not, since the GH200's board has it. Where two can be reset, `systems` names each server's.
The same recordings showed that seven of the eleven list their reset types only in an `ActionInfo` resource, which we had not read.
