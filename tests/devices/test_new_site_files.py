"""What `init`, `check` and `site apply` ask of a site file, and a daemon does not."""

import subprocess

import pytest

from tests.devices.test_commands import WATTLEASE, site_file  # noqa: F401
from wattlease.config import sitefile

COMMANDS = [["check"], ["init"], ["site", "apply"]]


def run(words, file):
    done = subprocess.run([*WATTLEASE, *words, file], cwd=file.parent, capture_output=True)
    return done.returncode, " ".join(done.stderr.decode().split())


@pytest.mark.parametrize("words", COMMANDS)
def test_a_lowest_cap_near_idle_needs_a_stated_safe_cap(site_file, words):  # noqa: F811
    text = site_file.read_text()
    site_file.write_text(text.replace("min_cap_w = 400", "min_cap_w = 350"))
    code, said = run(words, site_file)
    assert code == 2 and "leaves 19%" in said and "state safe_cap_w" in said
    assert sitefile.load_for_server(site_file, "n0").server_types[0].leaseless_cap_w == 350


def test_any_stated_safe_cap_will_do(site_file):  # noqa: F811
    text = site_file.read_text().replace("idle_w = 200", "idle_w = 390, safe_cap_w = 400")
    site_file.write_text(text)
    assert run(["check"], site_file)[0] == 0


@pytest.mark.parametrize("top", ["", "shadow = false\n", "shadow = true\n"])
def test_real_servers_are_not_taken_under_control_without_a_word(site_file, top):  # noqa: F811
    site_file.write_text(top + site_file.read_text())
    code, said = run(["init"], site_file)
    assert code == 0 and ("as soon as its guard starts" in said) == (not top)
