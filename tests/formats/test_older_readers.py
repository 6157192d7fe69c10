"""What this release writes for people and clients of earlier ones, with no codec between."""

import json
import tomllib

from msgspec.structs import replace

from tests.daemons.rig import small_site
from wattlease.api.routes import ROUTE_OF
from wattlease.client.link import encode
from wattlease.config import sitefile
from wattlease.model import api
from wattlease.model.release import THIS
from wattlease.model.timing import Ratings


def test_a_request_leaves_out_its_defaults():
    request = api.AmendEvent("e", 1, hold_s=60)
    body = encode(ROUTE_OF[api.AmendEvent], request).body
    assert json.loads(body) == {"revision": 1, "hold_s": 60}


def test_in_format_2_any_amendment_may_end_its_event():
    request = api.AmendEvent("e", 1, hold_s=1, may_end=True)
    assert THIS.as_held_in(2, request) == request


def test_a_site_file_has_a_later_key_only_if_it_is_set():
    site = small_site()
    plain = tomllib.loads(sitefile.dumps(replace(site, ratings=Ratings())))
    assert "power_off_s" not in plain and "clock_error_s" not in plain["ratings"]
    changed = replace(site, power_off_s=7, ratings=Ratings(clock_error_s=0.01))
    given = tomllib.loads(sitefile.dumps(changed))
    assert (given["power_off_s"], given["ratings"]["clock_error_s"]) == (7, 0.01)
