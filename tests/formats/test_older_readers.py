"""What this release writes for people and clients of earlier ones, with no codec between."""

import json
import tomllib

from msgspec.structs import replace

from tests.daemons.rig import small_site
from wattlease.api.routes import ROUTE_OF
from wattlease.client.link import encode
from wattlease.config import sitefile
from wattlease.model import api
from wattlease.model.rollout import Rollout


def test_a_request_leaves_out_its_defaults():
    request = api.AmendEvent("e", 1, hold_s=60)
    body = encode(ROUTE_OF[api.AmendEvent], request).body
    assert json.loads(body) == {"revision": 1, "hold_s": 60}


def test_a_site_file_has_a_later_key_only_if_it_is_set():
    site = small_site()
    assert "shadow" not in tomllib.loads(sitefile.dumps(site))
    assert "shadow" in tomllib.loads(sitefile.dumps(replace(site, control=Rollout())))
