import pytest

from tests.devices.sites import CHIPS, site_with
from wattlease.devices.factory import check, open_site_meter, open_switches

METER = {"address": "[::1]:502", "register": 0, "format": "int32", "word_order": "big"}


def test_a_site_needs_no_devices():
    site = site_with({})
    check(site)
    assert (open_switches(site), open_site_meter(site)) == (None, None)


@pytest.mark.parametrize(
    ("devices", "cause"),
    [
        ({"typo": 1}, "devices: Object contains unknown field `typo`"),
        ({"types": {"tpu": {"gpus": 1, "rest_w": 1}}}, "devices.types.tpu: the site has no"),
        ({"types": {"gpu": {"gpus": -1}}}, "devices.types.gpu.gpus: Expected"),
        ({"types": {"gpu": {"gpus": 4}}}, "devices.types.gpu: give rest_w"),
        ({"types": {"gpu": {"gpus": 4, "rest_w": "9"}}}, "devices.types.gpu.rest_w: '9' has no"),
        ({"types": {"gpu": {"gpus": 4, "rest_w": float("nan")}}}, "rest_w: Expected"),
        ({"types": {"gpu": {"gpus": 4, "rest_w": "2kW"}}}, "less than min_cap_w"),
        ({"types": {"gpu": {"rapl": "meter", "rest_w": 1}}}, "nothing to cap"),
        ({"types": {"gpu": {"redfish": True}}}, r"give \[devices.redfish\]"),
        ({"types": {"gpu": {"redfish": True, "rapl": "cap"}}}, "give no more"),
        ({"types": {"gpu": {"gpus": 4, "rest_w": 1, "uncapped_gpus": 1}}}, "and no gpus"),
        ({"types": {"gpu": {"gpus": 4, "rest_w": 1, "gpu_locked_mhz": [9, 1]}}}, "lowest and"),
        ({"redfish": {"url": "http://{server}.invalid"}}, "must start with https"),
        ({"redfish": {"url": "https://root:pw@{server}.invalid"}}, "only a host and port"),
        ({"redfish": {"url": "https://bmc.invalid"}}, "all share one switch"),
        ({"redfish": {"urls": {"n0": "https://a.invalid"}}}, "no url for the server 'n1'"),
        ({"redfish": {"urls": dict.fromkeys(["n0", "n1"], "https://a.invalid")}}, "same switch"),
        ({"redfish": {"url": "https://{server}.invalid", "username": "root"}}, "or neither"),
        ({"redfish": {"url": "https://{server}.invalid", "ca_file": "ca.pem"}}, "absolute"),
        ({"site_meter": METER}, "devices.site_meter: .* `scale_w`"),
        ({"site_meter": METER | {"scale_w": 0}}, "must not be 0"),
        ({"site_meter": METER | {"scale_w": 1, "address": "meter"}}, "not an address"),
        (CHIPS | {"shutdown": []}, "devices.shutdown"),
    ],
)
def test_a_wrong_table_is_refused_with_its_cause(devices, cause):
    with pytest.raises(ValueError, match=cause):
        check(site_with(devices, servers=2))
