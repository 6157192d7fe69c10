# One prompt stop hid the late one before it

- **Found** by reading the code, after a real H200 gave lags from 0.11 to 1.28 s for one CUDA graph. It is part of K13.
- **Showed** in the simulator: eight jobs were measured at 0.8 s late, stopped promptly in one event, and were late again in the next. That event's whole offer was accepted and missed.
- **Cause.** The measurement that an event's slices give for free replaced the job's lag and overrun.
- **Fix.** `StopMeasure.after` keeps the longer lag and overrun where the lag has shrunk by over 0.3 s, which is as far as two readings of one lag can differ.
- **Test.** `tests/control/metering/test_varying_lags.py`.
- **Cost.** A job whose lag has shrunk for good counts by the old one for the rest of its life.

Two other rules were weighed, and not built:

- Always keep the longest. Each reading is off by up to 0.15 s, so every job's lag would creep up by that, and one-second offers would shrink after each event.
- Measure every job again at intervals, as shared servers are. A lag that grows between two measurements is still unseen, so `tests/known/test_stop_that_slows.py` would still fail. A large site would never be `steady`.
