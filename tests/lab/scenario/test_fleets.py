"""A fleet's scenario, and the sites that it gives."""

import pytest
from msgspec.structs import replace

from tests.lab.scenario.test_schema import BASE, EVENT, JOBS, RESERVE, SCENARIOS, fault, standing
from wattlease_lab.scenario.fleets import load_site_or_fleet
from wattlease_lab.scenario.schema import ScenarioError, load

FLEET = """
name = "f"
seed = 1
duration_s = 30
[[sites]]
scenario = "sites/one.toml"
count = 2
round_trip_ms = 80
"""


def fleet(folder, more="", site=""):
    (folder / "sites").mkdir(exist_ok=True)
    (folder / "sites/one.toml").write_text(BASE + site)
    (folder / "fleet.toml").write_text(FLEET + more)
    return load_site_or_fleet(folder / "fleet.toml")


@pytest.mark.parametrize(
    ("more", "says"),
    [
        ("colour = 1", "unknown field `colour`"),
        ("[site]\nhalls = 1", "from each site's own file"),
        (JOBS + "count = 1", "from each site's own file"),
        ("[grid]", "not for a fleet"),
        (RESERVE, "not for a fleet"),
        (standing(), "not for a fleet"),
        ('[[sites]]\nscenario = "none.toml"', r"sites\[1\].*none.toml: No such file"),
        ('[[sites]]\nscenario = "fleet.toml"', "a single site is needed here"),
        ('[[sites]]\nscenario = "sites/one.toml"\ncount = 0', "count"),
        ('[[sites]]\nscenario = "sites/one.toml"\ncount = 999', "over 1000 sites"),
        ('[[sites]]\nscenario = "sites/one.toml"\nround_trip_ms = -1', "round_trip_ms"),
        ("[[sites]]\nscenario = 1", "Expected `str`"),
        (EVENT + "drop_mw = 1\nhall = 0", "has no hall"),
        (EVENT + "drop_mw = 1\nsite = 2", "the sites are 0 to 1"),
        (EVENT + "drop_mw = 1\n" + EVENT + "drop_mw = 1\nsite = 0", "'e' is used 2 times"),
        (fault("kill", "leader"), "target leader needs a site"),
        (fault("cut", "link"), "target link needs a site"),
        (fault("kill", "link", "at_s = 1\nsite = 0"), "a link can only be cut"),
        (fault("kill", "leader", "at_s = 1\nsite = 2"), "the sites are 0 to 1"),
        (fault("kill", "relay", "at_s = 1\nsite = 1\ncount = 3"), "the site has 2"),
        (fault("kill", "fleet_leader", "at_s = 1\nsite = 0"), "belongs to no site"),
        (fault("kill", "fleet_controller", "at_s = 1\ncount = 4"), "the fleet has 3"),
        (fault("crash", "fleet_leader"), "agents and batteries only"),
        (fault("kill", "fleet_leader", "at_s = 31"), "after duration_s"),
        (fault("kill", "fleet_leader", 'on_accept = "x"'), "no event has the id 'x'"),
    ],
)
def test_an_invalid_fleet_names_the_cause(tmp_path, more, says):
    with pytest.raises(ScenarioError, match=says):
        fleet(tmp_path, more)


def test_a_site_in_a_fleet_has_no_minute_ramp(tmp_path):
    with pytest.raises(ScenarioError, match=r"one\.toml: .*ramp_mw_per_min"):
        fleet(tmp_path, site="[site]\nramp_mw_per_min = 1")


def test_only_a_sites_servers_and_jobs_are_taken_from_its_file(tmp_path):
    jobs = JOBS + "count = 1\narrive_s = 5\n" + JOBS + "count = 1\narrive_s = 31\n"
    site = fleet(tmp_path, site=jobs + RESERVE + fault("kill", "leader") + "[grid]").site(1)
    assert (site.duration_s, site.reserves, site.faults, site.grid) == (30, (), (), None)
    assert [job.arrive_s for job in site.jobs] == [5]


def test_each_site_has_its_own_seed_events_and_faults(tmp_path):
    more = EVENT + "drop_mw = 1\nsite = 1\n" + fault("cut", "link", "at_s = 1\nsite = 0")
    whole = fleet(tmp_path, more + fault("kill", "leader", "at_s = 1\nsite = 0"))
    assert ([x.target for x in whole.own_faults], whole.own_events) == (["link"], ())
    assert [(len(x.events), len(x.faults)) for x in whole.each_site()] == [(0, 1), (1, 0)]
    assert len({x.seed for x in [*whole.each_site(), *replace(whole, seed=2).each_site()]}) == 4


def test_a_sites_file_is_found_beside_the_file_that_names_it(tmp_path):
    whole = fleet(tmp_path)
    (tmp_path / "sites/other.toml").write_text('extends = "../fleet.toml"')
    assert load_site_or_fleet(tmp_path / "sites/other.toml") == whole


def test_the_largest_fleet_has_fifty_sites_and_is_no_single_site():
    nation = load_site_or_fleet(SCENARIOS / "nation.toml")
    assert (len(nation.sites), nation.servers) == (50, 511_200)
    with pytest.raises(ScenarioError, match="this is a fleet"):
        load(SCENARIOS / "nation.toml")
