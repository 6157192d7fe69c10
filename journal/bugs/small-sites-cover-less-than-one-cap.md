# A small site's cover came to less than one stuck cap

**Found by.** reading the allowances, and then the simulator

**How it showed.** Four servers whose jobs could only be capped took their whole offer. With one stuck cap, which one such site in fifty
has, power stayed 2% over the target. Twenty servers with two were over it too.

**Cause.** Four standard deviations of a rare failure are a fraction of one server. Caps fail whole.

**Fix.** Floors cover the number of failures that a Poisson count passes less than once in a thousand, if that is more. They never take all
caps to fail. The bounds that shedding uses are as they were, since readback makes up for a stuck cap as long as the floor has left room.

**Test.** `test_a_small_sites_whole_offer_is_kept_though_a_cap_or_two_are_stuck` in `tests/control/power/test_floors.py`.

**Cost.** Twenty simulated servers that can only be capped are offered 25.4 kW in 10 s, where it was 26.4. Nothing changes once ten failures
are expected.

**Tried.** The tail of four true deviations takes 2.5 servers more on every site, and all that caps give on a site of three. So a lone
server's stuck cap, and rarer counts than one in a thousand, are still a miss.
