"""No two jobs share an account unless the site has said that they may."""

import pytest
from msgspec.structs import replace

from tests.daemons.rig import small_site
from wattlease.control.jobs.validation import check_new_job
from wattlease.control.servers.inventory import Inventory
from wattlease.model.api import ProblemError, SubmitJob
from wattlease.model.jobs import JobSpec


def submit(host, sections, **options):
    site = small_site()
    relays = (replace(site.relays[0], address=f"{host}:7000"), *site.relays[1:])
    site = replace(site, relays=relays, sections=sections)
    spec = JobSpec(site.workloads[0].name, ("./train",), **options)
    check_new_job(SubmitJob("job", spec), Inventory(site, has_switches=False))


@pytest.mark.parametrize("sections", [{}, {"jobs": {"cgroups": False}}])
def test_a_job_with_no_account_is_refused_until_it_or_its_site_names_one(sections):
    with pytest.raises(ProblemError, match=r"--user.*\[jobs\]"):
        submit("192.0.2.7", sections)
    submit("192.0.2.7", sections, user="ann")
    submit("192.0.2.7", {"jobs": {"user": "nobody"}})
    submit("127.0.0.1", sections)
