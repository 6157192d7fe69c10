"""`wattlease site`, against a fake controller."""

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from tests.config.test_pairs import SHIFTED, SITE, written
from wattlease.cli.main import app
from wattlease.cli.terminal import Exit
from wattlease.config import sitefile
from wattlease.model import api, packing
from wattlease.model.relay_pairs import pairs_of
from wattlease.model.site_changes import SitePlan, SiteRevision


@pytest.fixture
def run(cluster, tmp_path):
    cluster.profile().write(tmp_path / "client.toml")

    def run(verb, *options, refusals=()):
        def answer(request):
            if isinstance(request, api.GetSite):
                return SiteRevision(3, packing.pack(SITE))
            applied = not (request.dry_run or refusals)
            return SitePlan(3 + applied, ["add \x1b[2J"], list(refusals), applied)

        for controller in cluster.controllers:
            controller.answer = answer
        words = ["site", verb, str(written(tmp_path, SHIFTED)), *options]
        env = {"WATTLEASE_CONFIG": str(tmp_path / "client.toml")}
        return CliRunner().invoke(app, words, env=env, catch_exceptions=False)

    return run


@pytest.mark.parametrize(
    ("options", "code"), [((), Exit.INVALID), (("--dry-run", "--revision=3"), Exit.OK)]
)
def test_nothing_is_applied_unasked(run, cluster, tmp_path, options, code):
    result = run("apply", *options)
    assert (result.exit_code, "\x1b" in result.output) == (code, False)
    assert {each.dry_run for each in cluster.asked if isinstance(each, api.ApplySite)} == {True}
    assert not (tmp_path / "site.relays.json").exists()


def test_it_applies_over_the_revision_given_and_notes_the_relays(run, cluster, tmp_path):
    assert "applied as revision 4" in run("apply", "--revision=2").stdout
    assert {each.revision for each in cluster.asked if isinstance(each, api.ApplySite)} == {2}
    assert pairs_of(sitefile.load(tmp_path / "site.toml")) == pairs_of(SITE)


def test_a_refusal_has_its_own_exit_code(run):
    result = run("apply", "--revision=3", refusals=["no room"])
    assert (result.exit_code, "refused: no room" in result.stdout) == (Exit.REFUSED, True)


def test_an_export_reads_back_as_the_site_in_force(run, tmp_path):
    (path := tmp_path / "exported.toml").write_text(run("export").stdout)
    exported = sitefile.load(path)
    assert (replace(exported, servers=SITE.servers), pairs_of(exported)) == (SITE, pairs_of(SITE))
