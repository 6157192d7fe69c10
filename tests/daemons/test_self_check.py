"""Certificates that are about to end, and site files that are not in force."""

from datetime import UTC, datetime, timedelta

import pytest
from msgspec.structs import replace

from tests.api.fakes import NOON, STATUS
from tests.daemons.rig import on_loop, small_site
from wattlease.cli.upkeep_text import upkeep_alarms
from wattlease.daemons.self_check import SelfChecker
from wattlease.model.site_changes import SiteRevision
from wattlease.model.views import ControllerView, SelfCheck
from wattlease.security import certificates, credentials
from wattlease.system.logs import Log


def alarms(check):
    controllers = [ControllerView("c1", "", "follower", check)]
    return list(upkeep_alarms(replace(STATUS, controllers=controllers, refusals=None)))


@pytest.mark.parametrize(
    ("number", "applied_s", "warned"), [(0, 60, True), (3, -60, True), (3, 60, False)]
)
@on_loop
async def test_a_file_is_reported_unless_the_site_was_changed_since_it_was_read(
    number, applied_s, warned
):
    in_force = small_site()
    checker = SelfChecker(replace(in_force, ramp_mw_per_s=0.1), Log("c1"))
    applied_at = datetime.now(UTC) + timedelta(seconds=applied_s)
    await checker.compare(SiteRevision(number, b"", "operator", applied_at), in_force)
    expected = "change ramp_mw_per_s of the site from 1.0 to 0.1"
    assert [expected in alarm for alarm in alarms(checker.found)] == [True] * warned


@pytest.mark.parametrize(
    ("own_days", "authority_days", "named"),
    [(61, 366, []), (59, 366, ["certificate of c1"]), (61, 364, ["certificate authority"])],
)
def test_status_warns_before_a_certificate_ends(own_days, authority_days, named):
    said = alarms(SelfCheck(NOON + timedelta(own_days), NOON + timedelta(authority_days)))
    assert len(said) == len(named) and all(map(str.__contains__, said, named))


def test_no_two_controllers_certificates_end_in_the_same_fortnight(tmp_path):
    site = small_site()
    made = credentials.create(site, tmp_path / "secrets")
    files = (made.node_folder(each.name) / credentials.TLS_FILE for each in site.controllers)
    first, second, third = (certificates.expiry(file.read_bytes()) for file in files)
    assert min(first - second, second - third) > timedelta(days=14)
