# A site meter ran out of sockets

**Found by.** a model tester, against a stand-in meter

**How it showed.** A meter with four sockets, which it freed after 30 s, gave four readings in 30 s.

**Cause.** Each reading opened a connection and closed it, so that a dead controller could not hold a meter's only one.

**Fix.** A controller tries a second connection once. If the meter answers on both, it keeps one open.

**Test.** The last test in `tests/devices/test_site_meter.py`.

**Cost.** One more reading at each start.

**What is left.** A meter that has one socket and is also slow to free it is still read seldom.
