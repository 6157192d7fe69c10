"""`wattlease dsx` and `wattlease dnp3` do not start on settings that are unsafe or unusable."""

import pytest
from typer.testing import CliRunner

from tests.adapters.dnp3.master import TLS
from tests.adapters.dnp3.station import table
from tests.adapters.dsx.bus import Sender
from tests.adapters.limit_fakes import site_with
from tests.api.conftest import cluster  # noqa: F401
from tests.cli.test_client_commands import config  # noqa: F401
from wattlease.cli.main import app
from wattlease.cli.terminal import Exit
from wattlease.config import sitefile


@pytest.mark.parametrize(
    ("command", "changes", "says"),
    [
        ("dnp3", None, "has no [dnp3] table"),
        ("dnp3", {}, "DNP3 authenticates nobody"),
        ("check", {"masters": []}, "DNP3 authenticates nobody"),
        ("check", {"masters": ["0.0.0.0/0"]}, "must not allow every address"),
        ("check", {"masters": ["scada"]}, "dnp3.masters: 'scada'"),
        ("dnp3", TLS | {"master_names": []}, "TLS needs all of"),
        ("dnp3", TLS | {"key_file": "absent.key"}, "dnp3.key_file: cannot use"),
        ("dnp3", TLS | {"key_file": "acme.key"}, "key values mismatch"),
        ("dnp3", TLS | {"standing_limits": ["site", "site"]}, "is named twice"),
        ("dsx", None, "has no [dsx] table"),
        ("dsx", {"broker": "127.0.0.1"}, "dsx.broker"),
        ("dsx", {"agent": "north/#"}, "dsx.agent"),
        ("dsx", {"cert_file": "", "key_file": ""}, "to log in to the broker"),
        ("dsx", {"feeds": {"a": "site", "b": "site"}}, "a standing limit of its own"),
        ("dsx", {"senders": {"acme": "acme.key"}}, "dsx.senders: cannot use"),
        ("dsx", {"signing_key_file": "absent.key"}, "dsx.signing_key_file: cannot use"),
        ("dsx", {}, "--state: cannot use"),
    ],
)
def test_it_says_why_it_will_not_start(tmp_path, config, command, changes, says):  # noqa: F811
    (folder := tmp_path / "grid").mkdir()
    sender, site_file = Sender(folder), folder / "site.toml"
    name, sound = ("dsx", sender.settings) if command == "dsx" else ("dnp3", table(sender.port))
    sections = {} if changes is None else {name: sound | changes}
    site_file.write_text(sitefile.dumps(site_with(**sections)))
    words = [command, str(site_file), *(["--state", str(site_file)] if command == "dsx" else [])]
    result = CliRunner().invoke(app, words, env={"WATTLEASE_CONFIG": str(config)})
    assert result.exit_code == Exit.INVALID and says in result.stderr
