import numpy as np
import pytest
from msgspec.structs import replace

from tests.daemons.rig import small_site
from wattlease.model.leases import READING_FIELDS, Digest
from wattlease.model.tasks import Stopped
from wattlease.security.digest_validator import DigestValidator

SITE = small_site(servers=7, relays=3)
EMPTY = Digest(SITE.digest, 1, 1, 0.0, 0.0, 0, b"", [])


@pytest.mark.parametrize("relay", range(3))
def test_a_relay_reports_and_replies_for_its_own_servers_only(relay):
    validator = DigestValidator(SITE)
    for server in range(9):
        row = np.zeros(1, READING_FIELDS)
        row["server"] = server
        own = server in SITE.served_by(relay)
        assert validator.covers(f"r{relay}", replace(EMPTY, readings=row.tobytes())) == own
        assert (
            validator.covers(f"r{relay}", replace(EMPTY, replies=[(server, Stopped(1, 1))])) == own
        )


def test_a_malformed_digest_or_an_unlisted_relay_is_refused():
    validator = DigestValidator(SITE)
    assert validator.covers("r0", EMPTY)
    assert not validator.covers("retired", EMPTY)
    assert not validator.covers("r0", replace(EMPTY, readings=b"\0"))
    assert not validator.covers("r0", replace(EMPTY, stamp=float("nan")))
