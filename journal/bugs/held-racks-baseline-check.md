# The check of a held rack's baseline was wrong

**Found by.** The simulator: `--racks`, seed 519851437. It read as a broken target.

**How it showed.** A rack's baseline was 17.71 kW, and the rack had never drawn more than 16.56 kW. The event was kept.

**Cause.** The site had been held down for 17 s. The baseline is the sum of what each job drew when it was last free, as the manual says. Four servers had got jobs in that time, while nine others were held down, so no moment had them all free.

**Fix.** The product is unchanged. If a hold came before the request, the check now counts servers that were idle at first at their own highest draw. For all others it is as before.

**Test.** The stored plan 519851437.
