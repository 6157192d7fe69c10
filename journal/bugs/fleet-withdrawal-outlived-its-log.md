# A withdrawn id was refused to the next fleet

**Found by** a model tester, on real daemons, following the manual's steps for a lost log.

**How it showed.** The fleet was made again, and its old holds were withdrawn. The grid's event, sent again under its id for a quarter of the offer, was refused with nothing feasible.

**Cause.** A site kept the withdrawal by the event's id alone. After `share withdraw --all` it also forgot which fleet its shares were of, and so kept them for the next.

**Fix.** From format 6 a withdrawal binds only the fleet, and the log of that fleet, which set the share.

**Tests.** The last two in `tests/fleet/test_sites.py`.

**Cost.** One field in the ledger, and one in a poll's answer.
