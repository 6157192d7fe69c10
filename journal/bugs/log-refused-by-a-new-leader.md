# A new leader called a healthy server silent, and refused its job's log

**Found by** CI, where `test_users.py` once got "silent or off" for a live server. That run's daemon logs were not kept, so an election there is inferred. Virtual time shows the same answer after one.

**Cause.** A leader serves requests before it has heard every server.

**Fix.** It answers `unavailable` until a server could be called silent, and clients ask again. For a server that is really dead, the refusal comes up to 2.6 s later.

**Test.** `tests/control/test_on_call.py::test_a_new_leader_does_not_call_a_log_unreadable_before_its_server_could_report`.
