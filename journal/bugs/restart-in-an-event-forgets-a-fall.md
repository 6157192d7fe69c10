# A restart of every controller in an event made the next drop shed nothing

**Found by.** an independent model tester of the core

**How it showed.** None of 14 kW was delivered, and it read `kept`.

**Cause.** Free seconds live only in memory, and a load that was unknown counted as no fall.

**Fix.** With no free second, the load is the jobs' full draw as their agents have measured it.

**Test.** `test_a_booking_follows_the_load_though_every_controller_restarted_in_an_event`.

**Cost.** None measured.
