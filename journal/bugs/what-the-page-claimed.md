# The page called things kept or live that were not

**Found by** a model tester, who used the page of `wattlease up`.

| how it showed | cause | fix |
| --- | --- | --- |
| Green for a mandatory order or limit 2% under what the site could reach, which then read `short` | The banner allowed the 3% of a single reading. The verdict allows the mean nothing | Any reading over an ordered level is amber, and the banner names that level |
| A fleet was green on a silent site's last reading | Only silent servers were counted | Any silent site makes it amber |
| A firing's target was -12 kW, and its hold of 20 s counted down from 25 | It owed more than the site drew. Its event ends 5 s after its release is expected | No target is shown under 0, and a firing has no countdown. The API's figure stays, since owed energy is worked out from it |
| Replacing a hall's schedule moved it to the whole site, and dropped its programme | The form's empty fields were sent | A replacement keeps both, as `schedule replace` does. Other values are refused |
| A booking's answer still said that it stood after it was ended | Only events' answers were taken down | `live_word.js` takes down the others |
| Short orders counted as firings | One label for one verdict | Two labels |
| The next schedule vanished behind ten newer ones | The page read ten | It reads all the live ones. The API's order stays, since clients page by it |
| A preview accepted an id that booking refused | Previews never looked at ids | They give `conflict` for a cancelled schedule, and for a known reserve or standing limit |
| A replacement listed a limit from before it ruled | The answer repeated the request | It has `since` |

**Cost.** An order that is met narrowly can flicker between green and amber. A program that previews under a used id must take another. A preview of an event still ignores its id: the page looks the id up first, and the command makes a fresh one.

**Tests.** `tests/web/test_what_it_claims.py`, in Chromium, and `tests/control/events/test_previews.py`.
