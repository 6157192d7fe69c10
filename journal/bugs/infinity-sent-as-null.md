# The client sent infinity and NaN as "not given"

**Found by.** A review of the client.

**How it showed.** An event with `baseline_mw=nan` was submitted with no baseline, and an amendment with `hold_s=inf` left the hold as it
was. Neither raised an error.

**Cause.** JSON has no such numbers, and the encoder writes null for them.

**Fix.** The client refuses them by the field's name before it sends anything. An infinite time limit is still sent as null, which means
just that.

**Test.** `test_a_number_that_json_cannot_hold_is_not_sent_as_null`, in `tests/client/test_client.py`.

**Cost.** None measured.
