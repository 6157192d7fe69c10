# A fleet's cover ignored servers that a site added

**Found by** a model tester, on real daemons. The site then lost its controllers and relays, and the fleet stayed at 112% of its target.

**Cause.** A hold kept the site's safe level from the moment that it was made.

**Fix.** The fleet goes by the site's present level once that has grown by 1%, and so splits the event again.

**Left.** If the others have no room for the cover, the event goes without it.

**Cost.** The other sites shed more until the grown one has reached its limit.

**Test.** `tests/fleet/test_cover_follows_growth.py`.
