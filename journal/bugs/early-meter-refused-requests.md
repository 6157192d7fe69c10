# A sound site meter that showed a fall first caused refusals

**Found by** sweeps of the simulator.

**How it showed.** After a large job's end, whole-site requests were refused for a second or two.

**Cause.** The meter sees a fall up to 2.25 s before the servers report it. It was doubted at once, and cleared afterwards.

**Fix.** It is still doubted at once, so its reading moves no overhead and proves no verdict. But for those 2.25 s, admission treats it as a meter that has missed a reading, which it already bears for 9 s. That holds only for a fall from a believed reading, to a level over the servers' idle draw.

**What failed.** Putting off the doubt itself, which an earlier try did too. Status must show a sinking meter at once, and a test rightly failed.

**Cost.** An event can be accepted in the first 2 s of a real fault. It is then held by the servers' meters, like one that was accepted just before.

**Tests.** The last two in `tests/control/metering/test_site_meter.py`.
