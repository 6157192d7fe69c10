# What a fleet's offer may count

Four random plans failed because a fleet refused its own offer. A log of every quote, hold and impasse showed three causes. In each, the offer described the negotiation that had just ended, and not the new request that takes the offer.

| seed | cause | before | after |
| --- | --- | --- | --- |
| 46000048 | A site counted at a hold of 45.6 kW, which the refusal released. Its fresh quote was 47.1 kW | 47.2 kW offered, and refused | 45.5 kW offered, and accepted |
| 46030167 | The refusal waited 5 s for a lost site. Meanwhile another's quote lapsed, and its floor rose from 28.5 to 39.0 kW | 6.7 kW offered, and refused | nothing offered |
| 51020320, 51020395 | A site was forced out while the offer was being taken. That refusal is right. But its new offer took off the site's load and also counted its peak | 3.1 kW and 1.0 kW left on offer | 47.5 kW and 8.0 kW |

The last two were first taken for a silent site, because the refusal's reason said so.

The rule is now that an offer counts the present members, their fresh quotes and logged holds, and nothing else. Reading the standing offer against that rule found two more faults. It counted a site that had not answered its poll, and it preferred an older quote to the floors that it had just fetched.

| option | result |
| --- | --- |
| Ask again once, just before a slow refusal (branch `fleet-fresh-quotes`) | It addresses only the second cause, and adds a round trip to the slowest answers |
| Renew quotes while the answer waits | Chosen. A refusal that waits for a lost site still takes under 5.1 s. Renewals begin only once a refusal is in sight, since a quote holds job starts back |
| Have sites stand by a fleet's quote for longer than 2 s | Not built. It would give a fleet's offer the whole 2 s of a site's. As it is, the age of the oldest quote comes off that |

A renewal for a new event asks for the whole deadline again, as the new request will. The tests are in `tests/fleet/test_offers.py`.
