# Waiting on hardware without holding up a lease

The agent renews its lease from one loop, and the guard must act within a quarter of a second. A BMC
can take its whole timeout (5 s) to answer, and a driver call can hang. So `Power` cannot call the
hardware directly.

**Chosen:** one thread for each `Power` samples and sets; `read_w` returns the last sample or fails
if it is old; `set_cap` waits 20 ms at most.

- **The thread repeats nothing.** The first design had it set the wanted cap again whenever a limit
  drifted. But the agent and the guard each have such a thread, on the same chips: the guard's old
  low cap would pull down a leased server, and a stuck agent's old high one would undo the guard.
  Dropped before it was built. Repeating is left to the cores, which know who is in charge, and a
  raise that has waited 2 s is dropped.
- **Where a late failure shows.** The first version raised it from `read_w`. Reading the cores
  showed that they then call the server unmetered, never over its cap, so the guard would not have
  paused a job behind a BMC that refuses limits. It is now raised by the next `set_cap`, which
  comes one settle time later, and the meter goes on reading.
- **The HTTP client.** Resident memory after importing the factory and making a client with the
  system's certificates: 25.0 MB with `http.client`, 34.2 MB with httpx; the factory alone takes
  20.4 MB. It is paid twice on each server, out of 60 MB, so Redfish uses `http.client`.
- **Resting.** At first both threads sampled all the time. The footprint benchmark then showed an
  idle guard at 0.10 to 0.15% of a core, of 0.3% for agent and guard together. Sampling now stops
  after 40 samples that nobody asked for; the guard sets a cap one settle time before it needs a
  reading, which starts it again.
