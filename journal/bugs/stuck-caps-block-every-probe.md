# A site with slow and stuck caps never became steady

**Found by** random runs (plans 519851232, 519850418 and 519851993). Status said that it was raising servers, but that was only the last thing that it had done.

**Cause.** A server whose cap is stuck slices its job if its lease lapses, so the ramp keeps room for that once the lease could lapse before a raise has landed. With caps that take 3 s, that is always. A probe was chosen by the room without that claim, and then waited for ever for room with it. Its job was never measured. The promised pace of a return left the claim out too.

**Fix.** Probes disregard the claim of a server that still answers, as they do where caps are quick. The pace that promises rest on now counts it.

**Cost.** On such a site, returns are taken to be slower, so footprints are longer and less parking is offered.

**Test.** The three plans, now in `tests/lab/backends/simulated/plans`, and the last test of `tests/control/ramp/test_silent_slices.py`.
