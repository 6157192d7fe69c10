import os
import pwd

import pytest
from msgspec.structs import replace

from tests.known.marks import known, setting_up
from tests.runner.conftest import yard  # noqa: F401
from tests.runner.harness import exit_code, shell
from wattlease.api.routes import ROUTE_OF
from wattlease.model import api
from wattlease.runner.settings import JobSettings, job_account


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an operator may submit a job")
def test_some_role_may_submit_a_job_and_may_not_cancel_the_grids_event():
    assert set(ROUTE_OF[api.SubmitJob].roles) - set(ROUTE_OF[api.CancelEvent].roles)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they run as the agent's own user")
def test_jobs_are_not_the_owner_of_the_keys_of_an_agent_that_is_not_root(monkeypatch):
    agent = pwd.getpwnam("daemon").pw_uid
    monkeypatch.setattr(os, "geteuid", lambda: agent)
    assert job_account(JobSettings()).uid != agent


@pytest.mark.skipif(os.geteuid() != 0, reason="only a root agent can run a job as another user")
@known("every job runs as the site file's one `user`")
def test_a_job_cannot_read_anothers_private_file_on_shared_storage(yard):  # noqa: F811
    private, owner, other = yard.results / "private", yard.runner("a"), yard.runner("b")
    with setting_up():
        owner.launch(yard.start(shell(f"umask 077; echo secret > {private}")))
        assert exit_code(owner) == 0
        other.launch(replace(yard.start(shell(f"cat {private}"), token=2), job=2, job_id="other"))
        exit_code(other)
    assert "secret" not in other.log(2)
