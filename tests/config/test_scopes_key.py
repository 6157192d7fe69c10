"""`[[scopes]]`, from the site file to the log and to `wattlease check`."""

from pathlib import Path

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from wattlease.cli.main import app
from wattlease.config.sitefile import SiteFileError, dumps, load
from wattlease.model import packing
from wattlease.model.roster import Roster
from wattlease.model.site_diff import SiteDiff
from wattlease.model.site_rules import check_unread
from wattlease.model.tree import Scope, Where

WIRING = """
[[scopes]]
name = "north"
kind = "feed"

[[scopes]]
name = "south"
kind = "feed"

[[scopes]]
name = 1
kind = "hall"
fed_by = "north"

[[scopes]]
name = "row é"
kind = "row"
fed_by = [1, "south"]

[[scopes]]
name = "r[0-1]"
kind = "rack"
hall = 1
fed_by = ["row e\\u0301"]
"""


@pytest.fixture(scope="module")
def site():
    """Two halls, each with the racks r0 to r4 of ten servers."""
    whole = load(Path(__file__).parents[2] / "examples/site.toml")
    servers = (
        replace(x, hall=str(1 + n // 50), rack=f"r{n % 50 // 10}")
        for n, x in enumerate(whole.servers[:100])
    )
    return replace(whole, servers=tuple(servers), sections={})


def read(tmp_path, text):
    (path := tmp_path / "site.toml").write_text(text, encoding="utf-8")
    return load(path)


def test_it_survives_an_export_and_the_log(tmp_path, site):
    wired = read(tmp_path, dumps(site) + WIRING)
    assert [wired.draws_in(Where(scope=x)).servers for x in ("north", "south")] == [50, 20]
    assert read(tmp_path, dumps(wired)).scopes == wired.scopes
    assert packing.unpack(packing.pack(wired), site).scopes == wired.scopes
    assert packing.unpack(packing.pack(site), wired).scopes == ()
    assert Where(scope="row é") in packing.contents(packing.pack(wired)).scopes
    assert SiteDiff(site, wired).lines[0].startswith("declare feed 'north', feed 'south', hall")


def test_relays_get_new_rosters_when_feeds_divide_a_hall(tmp_path, site):
    wired = read(tmp_path, dumps(site) + WIRING)
    assert wired.digest != site.digest
    assert {row.section for row in Roster.of(wired, 0).rows} <= {0, 1, 2}
    assert [wired.section_of(x) for x in wired.servers[::20]] == [0, 1, 1, 2, 2]


@pytest.mark.parametrize(
    ("table", "cause"),
    [
        ('name = "North"\nkind = "row"', "used twice"),
        ('name = "2"\nkind = "feed"', "used twice"),
        ('name = "3"\nkind = "hall"', "no server is in hall '3'"),
        ('name = "r9"\nkind = "rack"', "no server is in rack 'r9'"),
        ('name = "r3"\nkind = "rack"', "several halls have a rack 'r3'"),
        ('name = "r[3-"\nkind = "rack"', "bracket"),
        ('name = "x"\nkind = "aisle"', "aisle"),
        ('name = "x"\nkind = "feed"', "feeds no server"),
        ('name = "x"\nkind = "row"\nhall = 1', "only a rack has a hall"),
        ('name = "x"\nkind = "feed"\nfed_by = "x"', "feeds itself"),
        ('name = "2"\nkind = "hall"\nfed_by = "nort"', "did you mean 'north'"),
        ('name = "2"\nkind = "hall"\nfed_by = "row é"', "cannot feed hall '2'"),
        ('name = "r3"\nkind = "rack"\nhall = 2\nfed_by = "row é"', "also be in hall '1'"),
    ],
)
def test_a_tree_that_makes_no_sense_is_refused_at_its_own_table(tmp_path, site, table, cause):
    before = f"{dumps(site)}{WIRING}\n"
    with pytest.raises(SiteFileError, match=cause) as caught:
        read(tmp_path, f"{before}[[scopes]]\n{table}\n")
    assert int(str(caught.value).split(":")[1]) > before.count("\n")


def test_the_leader_refuses_such_a_tree_from_a_client(site):
    with pytest.raises(ValueError, match="no feed, hall or row 'x'"):
        check_unread(replace(site, scopes=(Scope("1", "hall", ("x",)),)))


def test_check_shows_what_is_on_each_feed(tmp_path, site):
    read(tmp_path, dumps(site) + WIRING)
    printed = CliRunner().invoke(app, ["check", str(tmp_path / "site.toml")]).stdout
    [line] = [x for x in printed.splitlines() if "feed 'south'" in x]
    assert f"{20 * site.type_named[site.servers[0].type].peak_w / 1e3:,.1f} kW" in line


def test_check_shows_that_the_safe_caps_fit_under_a_rating_or_refuses_it(tmp_path, site):
    safe_w = 10 * site.type_named[site.servers[0].type].leaseless_cap_w
    table = f'{dumps(site)}[[scopes]]\nname = "r[0-4]"\nkind = "rack"\nhall = 2\nrating_w = '
    with pytest.raises(SiteFileError, match="safe caps in rack 'r0' of hall '2' come to"):
        read(tmp_path, f"{table}{safe_w - 1}")
    read(tmp_path, f'{table}"{safe_w / 1e3 + 1} kW"')
    printed = CliRunner().invoke(app, ["check", str(tmp_path / "site.toml")]).stdout
    [line] = [x for x in printed.splitlines() if "rack 'r4'" in x]
    assert f"{safe_w / 1e3:,.1f} kW" in line and f"{safe_w / 1e3 + 1:,.1f} kW" in line
