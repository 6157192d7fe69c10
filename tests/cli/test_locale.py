"""Commands under locales that cannot spell a site's names."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

ASCII = {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
EXAMPLES = Path(__file__).parents[2] / "examples"


def wattlease(*words, locale):
    command = [Path(sys.executable).with_name("wattlease"), *words]
    return subprocess.run(command, env=os.environ | locale, capture_output=True, encoding="utf-8")


@pytest.fixture
def site_file(tmp_path):
    text = (EXAMPLES / "site.toml").read_text("utf-8")
    text = text.replace('"halvard"', '"Tromsø"').replace("inventory.csv", "målere.csv")
    (tmp_path / "målere.csv").write_bytes((EXAMPLES / "inventory.csv").read_bytes())
    (tmp_path / "sør.toml").write_text(text, "utf-8")
    return tmp_path / "sør.toml"


def test_an_ascii_locale_changes_no_name_in_a_file_a_path_or_the_output(site_file):
    checked = wattlease("check", site_file, locale=ASCII)
    assert (checked.returncode, "Tromsø" in checked.stdout) == (0, True), checked.stderr


def test_an_ascii_locale_changes_no_argument(site_file):
    failed = wattlease("check", "blåbær.toml", locale=ASCII)
    assert (failed.returncode, "blåbær.toml: cannot be read" in failed.stderr) == (2, True)


def test_what_the_output_cannot_encode_is_spelled_out(site_file):
    checked = wattlease("check", site_file, locale={"PYTHONIOENCODING": "ascii"})
    assert (checked.returncode, r"Troms\xf8" in checked.stdout) == (0, True), checked.stderr
