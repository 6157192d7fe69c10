"""What a rotation of keys leaves behind."""

import pytest
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from typer.testing import CliRunner

from tests.daemons.rig import small_site
from wattlease.cli.main import app
from wattlease.config import sitefile
from wattlease.security.credentials import TLS_FILE, Credentials


def wattlease(words):
    if (result := CliRunner().invoke(app, words.split())).exit_code:
        raise RuntimeError(result.output)


def vouches_for(authority, certificate):
    try:
        certificate.verify_directly_issued_by(authority)
    except (ValueError, InvalidSignature):
        return False
    return True


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the authority is never replaced")
def test_a_rotation_ends_the_trust_in_a_controllers_old_certificate(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    site, secrets = small_site(), Credentials(tmp_path / "secrets")
    (tmp_path / "site.toml").write_text(sitefile.dumps(site))
    wattlease("init site.toml")
    old = (secrets.node_folder(site.controllers[0].name) / TLS_FILE).read_bytes()
    for step in ("add", "switch", "drop"):
        wattlease(f"keys rotate site.toml {step}")
    trusted = x509.load_pem_x509_certificates(secrets.ca_file.read_bytes())
    assert not any(vouches_for(each, x509.load_pem_x509_certificate(old)) for each in trusted)
