# OpenADR: reports came at the wrong periods

- **Found by:** an independent tester of the connectors, on real daemons.
- **Showed:** A period of 45 s gave gaps of 45 and 15 s, and two requests in one message each got the other's points.
- **Cause:** openleadr makes a cron rule of the period, and shares one list of points among the requests of a message.
- **Fix:** The adapter reads the requests and keeps their times itself, in `subscriptions.py`.
- **Test:** `tests/adapters/openadr/test_reports.py`.
- **Cost:** None.
