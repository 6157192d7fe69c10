# A dead site behind a proxy stopped a fleet's leaders

**Found by.** a model tester, on real daemons

**How it showed.** A proxy accepted each connection to a dead site, and closed it. The fleet's leader exited with `ConnectionResetError`, and so did the next. The quorum was gone in 9 s.

**Cause.** The client cancels its other tries once a call is over. uvloop makes the TLS handshake's future before it connects, and leaves that behind if the try is cancelled in between. The connection's end then sets an error on a future that nobody awaits. `run_service` took every report that named no transport for a broken invariant.

**Fix.** An `OSError` on a plain future that nobody awaited belongs to one connection, and is only logged. The rule is in `run_service`, so it covers every daemon and adapter. Our own tasks and timers report by other ways, and still stop the daemon.

Not chosen: shielding each try from its cancel, which would mend this one client and leave tries to a frozen controller open.

A wrong guess: that the cancel comes while the handshake is awaited. A test that cancelled after the peer had read the hello showed nothing. It has to come a turn of the loop earlier, so the test tries each of the first six turns.

**Test.** `test_a_peer_that_hangs_up_on_an_abandoned_handshake_stops_no_daemon` in `tests/daemons/test_services.py`.

**Cost.** None.
