"""A server stays on its relays, whatever rows the site file gains."""

import pytest
from msgspec.structs import replace

from tests.daemons.rig import small_site
from wattlease.config import sitefile
from wattlease.config.sitefile import pairs
from wattlease.daemons.assignments import AssignmentFile, best_known
from wattlease.model.relay_pairs import pairs_of
from wattlease.model.roster import Assignment
from wattlease.model.site import Workload

SITE = replace(small_site(servers=9, relays=3), workloads=(Workload("w", "cpu", 1000, 0.5),))
SHIFTED = replace(SITE, servers=SITE.servers[::-1])


def written(folder, site):
    (path := folder / "site.toml").write_text(sitefile.dumps(site))
    return path


def test_noted_relays_outlast_a_change_of_rows(tmp_path):
    path = written(tmp_path, SHIFTED)
    assert pairs_of(sitefile.load(path)) != pairs_of(SITE)
    pairs.write(path, SITE)
    assert pairs_of(sitefile.load(path)) == pairs_of(SITE)


def test_a_damaged_note_is_named(tmp_path):
    path = written(tmp_path, SITE)
    pairs.path_beside(path).write_text("[{")
    with pytest.raises(sitefile.SiteFileError, match=r"site\.relays\.json"):
        sitefile.load(path)


def test_an_agent_goes_to_the_relays_that_it_has_keys_for(tmp_path):
    part = sitefile.load_for_server(written(tmp_path, SHIFTED), "n0", {"r0", "r1"}.__contains__)
    assert part.relays_of(0) == SITE.relays_of(0) != SHIFTED.relays_of(8)
    assert sitefile.load_for_server(written(tmp_path, part), "n0") == part


@pytest.mark.parametrize(("pair", "cause"), [(("r0", "r9"), "unknown"), (("r0", "r0"), "two diff")])
def test_a_servers_relays_are_two_that_exist(tmp_path, pair, cause):
    site = replace(SITE, servers=(replace(SITE.servers[0], relays=pair),))
    with pytest.raises(sitefile.SiteFileError, match=cause):
        sitefile.load(written(tmp_path, site))


@pytest.mark.parametrize("by_w", [-100, 100])
def test_a_server_starts_at_the_lower_cap_of_its_file_and_its_disk(tmp_path, by_w):
    filed, file = Assignment.of(SITE, 0), AssignmentFile(tmp_path)
    assert best_known(SITE, "n0", file) == filed
    file.write(replace(filed, kind=replace(filed.kind, min_cap_w=filed.kind.min_cap_w + by_w)))
    assert best_known(SITE, "n0", file).kind.min_cap_w == filed.kind.min_cap_w + min(by_w, 0)
    (tmp_path / "assignment.json").write_bytes(b"\xff")
    assert best_known(SITE, "n0", file) == filed
