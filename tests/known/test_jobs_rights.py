import os
import pwd

import pytest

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
