# Devices and servers that did what their protocol allows were refused

Each was written against one stand-in, and took that stand-in's habits for the protocol.

| what was refused | cause | fix |
| --- | --- | --- |
| a Modbus gateway that needs 0.3 s after connecting | each reading connected, asked once and closed. A frequency sensor closed at its first timeout too | a connection that has never answered is asked again for 10 s, and is then kept |
| OpenADR's request for `METADATA` | any report but ours got code 454 | it is confirmed, and the offer follows. A request in the reply to an offer counts as served, or the two sides would loop |
| an authority below a root, for BMCs and for the grid | Python's flags differ before and after 3.13 | both flags are set in one place |
| a signature whose time has an offset, no zone or spaces, or is over 5 s old; a chain with the issuer first; a third reference; a fingerprint in lower case | openleadr checks for what its own server writes | our own check, on signxml. It reads the message and its time from what was signed, and allows 5 minutes |

**The meter's connection.** Keeping every connection open is simpler, but many meters take only one, and a leader that hangs would then keep its successor from the meter. So only a connection that
had to warm up is kept. My first version waited on any error of a connection that looked open. Under uvloop, one that the meter has closed at once still looks open, which cost 10 s each time, and an
existing test caught it. Only an unanswered request now waits.

**Not changed.** An event's time with no zone passes the schema, but a wrong guess would shed at the wrong hour, so it still gets optOut. No server but openleadr's has been tried, and the signatures in the tests are made with signxml.

**Tests.** `tests/devices/test_isolation.py`, `tests/devices/test_redfish.py`, and `test_reports.py` and `test_signatures.py` in `tests/adapters/openadr/`.
