# A missed event read `kept` if it was amended about once a second

**Found by.** a tester, on real daemons

**How it showed.** One hall of three was cut off before a deep limit, and the grid eased the limit by 1 W every 0.9 s. Power was over for all 30 s, and the verdict was `kept`.

**Cause.** A sample was weighed only if its whole second lay inside one part of the window. No sample did, so nothing was found, and no finding meant `kept`.
A window under a second long had the same hole.

**Fix.** Every sample in the window is weighed. One that spans a part under 2 s is held to the mean of its second's targets. One that spans two longer parts is held to the easier,
since power moves there and each has samples of its own. A miss needs the easiest target that any of the sample's readings could have had. With nothing weighed, the verdict is `unknown`.

**Test.** `test_a_window_is_weighed_however_often_it_is_amended` and the two after it, in `tests/control/metering/test_judge.py`.

**Not chosen.** The easiest target of each second, for short parts too. Deep parts of half a second could then hide between easy ones.
