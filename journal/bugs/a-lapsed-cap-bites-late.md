# A cap that had just lapsed was taken to fall from the server's reading

**Found by.** The simulator: plan 2004635

**How it showed.** A server that came back from silence stayed over its bound for a second.

**Cause.** Its reading was taken to show how far the cap had got. But a cap falls from above the draw, and the reading shows nothing until
it bites.

**Fix.** The reading counts only if it has fallen since the last, or is at the new cap.

**Test.** The plan, in `tests/lab/backends/simulated/test_stored.py`.

**Cost.** None measured.

**Tried.** For plan 2002107, counting a paused instance that the log lacks at its reading mended its bound by orders, but not the one by
readings. I took it out again.
