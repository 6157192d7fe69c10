"""What a rotation of keys leaves behind."""

import ssl

import pytest
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from typer.testing import CliRunner

from tests.daemons.rig import small_site
from wattlease.cli.main import app
from wattlease.config import sitefile
from wattlease.security.certificates import new_authority
from wattlease.security.credentials import Credentials
from wattlease.security.enrolment import new_enrolment_token, pinned
from wattlease.security.keys import TLS_FILE


def wattlease(words):
    if (result := CliRunner().invoke(app, words.split())).exit_code:
        raise RuntimeError(result.output)


def vouches_for(authority, certificate):
    try:
        certificate.verify_directly_issued_by(authority)
    except (ValueError, InvalidSignature):
        return False
    return True


@pytest.fixture
def secrets(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "site.toml").write_text(sitefile.dumps(small_site()))
    wattlease("init site.toml")
    return Credentials(tmp_path / "secrets")


def standing(secrets):
    """What a client is told to trust, and what a controller shows."""
    shown = (secrets.node_folder("c0") / TLS_FILE).read_bytes()
    return secrets.ca_file.read_bytes(), x509.load_pem_x509_certificate(shown)


def trusts(authorities, certificate):
    return any(vouches_for(x, certificate) for x in x509.load_pem_x509_certificates(authorities))


def test_a_rotation_ends_the_trust_in_old_certificates_and_no_step_cuts_off_a_client(secrets):
    for _ in range(2):
        steps = [standing(secrets)]
        for step in ("add", "switch", "drop"):
            wattlease(f"keys rotate site.toml {step}")
            secrets.rotate_authority(small_site())  # As a step that was cut short is taken again.
            steps.append(standing(secrets))
        found = [[trusts(trusted, shown) for _, shown in steps] for trusted, _ in steps]
        assert found == [
            [True, True, False, False],
            [True] * 4,
            [True] * 4,
            [False, False, True, True],
        ]


def test_an_enrolment_token_of_a_rotation_trusts_both_authorities_and_no_other(secrets):
    wattlease("keys rotate site.toml add")
    token = new_enrolment_token(both := secrets.ca_file.read_bytes())
    context = ssl.create_default_context(cadata=pinned(token, both))
    assert len(context.get_ca_certs()) == 2
    assert pinned(token, both + new_authority("another")[1]) is None
