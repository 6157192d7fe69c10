import asyncio
import ssl
from contextlib import closing

import pytest
import trustme

from tests.devices.fakes import CHASSIS, SYSTEM, FakeBmc
from tests.devices.sites import control_of, redfish_table, site_with
from wattlease.devices.factory import open_switches
from wattlease.model.ports import DeviceError

both_schemas = pytest.mark.parametrize("bmc", ["Power", "EnvironmentMetrics"], indirect=True)
newer_schema = pytest.mark.parametrize("bmc", ["EnvironmentMetrics"], indirect=True)


def switch(bmc, folder, action):
    async def run():
        switches = open_switches(site_with({"redfish": redfish_table(bmc, folder)}))
        try:
            return await getattr(switches, action)("n0")
        finally:
            await switches.close()

    return asyncio.run(run())


@both_schemas
def test_a_limit_is_set_once_and_restored(bmc, tmp_path):
    control = control_of(bmc, tmp_path)
    before, found = dict(bmc.limit), control.limits()
    assert control.draw_w() == 810
    control.set_cap(640.7)
    control.set_cap(640.7)
    assert 640 in bmc.limit.values()
    assert bmc.limit.get("ControlMode", "Automatic") == "Automatic"
    assert len(bmc.sent("PATCH")) == 1
    control.restore(found)
    assert bmc.limit == before


def test_a_limit_that_other_software_lifted_is_set_again(bmc, tmp_path):
    control = control_of(bmc, tmp_path)
    control.set_cap(600)
    bmc.limit["LimitInWatts"] = None
    bmc.version += 1
    control.set_cap(600)
    assert bmc.limit["LimitInWatts"] == 600


@newer_schema
def test_a_cap_outside_the_stated_range_sets_the_nearest_limit(bmc, tmp_path):
    control = control_of(bmc, tmp_path)
    control.set_cap(5000)
    assert bmc.limit["SetPoint"] == 1200
    with pytest.raises(DeviceError, match="lowest limit is 300 W"):
        control.set_cap(200)
    assert bmc.limit["SetPoint"] == 300


def test_a_refused_limit_gives_the_bmcs_reason(bmc, tmp_path):
    with pytest.raises(DeviceError, match="400 '200 is out of range'"):
        control_of(bmc, tmp_path).set_cap(200)


def test_no_limit_is_set_on_a_bmc_that_would_cut_the_power(bmc, tmp_path):
    bmc.limit["LimitException"] = "HardPowerOff"
    with pytest.raises(DeviceError, match="HardPowerOff"):
        control_of(bmc, tmp_path).set_cap(600)
    assert bmc.sent("PATCH") == []


def test_a_shared_chassis_is_not_capped(bmc, tmp_path):
    bmc.resources[CHASSIS]["Links"]["ComputerSystems"].append({"@odata.id": SYSTEM + "0"})
    with pytest.raises(DeviceError, match="shared"):
        control_of(bmc, tmp_path).set_cap(600)


@pytest.mark.parametrize(
    ("body", "cause"),
    [
        ({"PowerControl": [{"PowerConsumedWatts": None, "PowerLimit": {}}]}, "no power reading"),
        ({"PowerControl": [{"PowerConsumedWatts": "8", "PowerLimit": {}}]}, "no power reading"),
        ({"PowerControl": []}, "no power limit"),
        ([1], "no power limit"),
        (b"<html>", "JSON"),
        (b" " * 2_000_000, "more than"),
    ],
    ids=range(6),
)
def test_a_garbled_answer_is_an_error(bmc, tmp_path, body, cause):
    bmc.resources[bmc.power_path] = body
    with pytest.raises(DeviceError, match=cause):
        control_of(bmc, tmp_path).draw_w()


def test_a_wrong_password_is_not_tried_again_at_once(bmc, tmp_path):
    control = control_of(bmc, tmp_path, password="wrong")
    for _ in range(3):
        with pytest.raises(DeviceError, match="refused the user name or password"):
            control.draw_w()
    assert len(bmc.requests) == 1


def test_a_dropped_idle_connection_is_opened_again(bmc, tmp_path):
    bmc.keep_alive = False
    control = control_of(bmc, tmp_path)
    assert [control.draw_w() for _ in range(3)] == [810] * 3


def test_the_password_follows_no_redirect_to_another_host(bmc, tmp_path):
    with closing(FakeBmc()) as other:
        bmc.redirects[SYSTEM] = other.url + SYSTEM
        with pytest.raises(DeviceError, match="another host"):
            switch(bmc, tmp_path, "is_on")
        assert other.requests == []


@pytest.mark.parametrize("below_a_root", [False, True])
def test_the_bmcs_certificate_is_checked(tmp_path, below_a_root):
    root, context = trustme.CA(), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    authority = root.create_child_ca() if below_a_root else root
    root.create_child_ca().cert_pem.write_to_path(tmp_path / "sister.pem")
    authority.issue_cert("127.0.0.1").configure_cert(context)
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    with closing(FakeBmc(tls=context)) as bmc:
        with pytest.raises(DeviceError, match="CERTIFICATE_VERIFY_FAILED"):
            control_of(bmc, tmp_path).draw_w()
        with pytest.raises(DeviceError, match="CERTIFICATE_VERIFY_FAILED"):
            control_of(bmc, tmp_path, ca_file=str(tmp_path / "sister.pem")).draw_w()
        assert control_of(bmc, tmp_path, ca_file=str(tmp_path / "ca.pem")).draw_w() == 810


@pytest.mark.parametrize("state", ["On", "Off", "PoweringOn", "PoweringOff", "Paused"])
def test_only_off_reads_as_off(bmc, tmp_path, state):
    bmc.resources[SYSTEM]["PowerState"] = state
    assert switch(bmc, tmp_path, "is_on") == (state != "Off")


def test_an_unknown_state_or_system_is_no_answer(bmc, tmp_path):
    bmc.resources[SYSTEM]["PowerState"] = None
    with pytest.raises(DeviceError, match="as None"):
        switch(bmc, tmp_path, "is_on")
    bmc.resources["/redfish/v1/Systems"]["Members"].append({"@odata.id": SYSTEM + "0"})
    with pytest.raises(DeviceError, match="exactly one system"):
        switch(bmc, tmp_path, "is_on")


def test_turning_on_may_be_repeated(bmc, tmp_path):
    bmc.resources[SYSTEM]["PowerState"] = "Off"
    switch(bmc, tmp_path, "turn_on")
    switch(bmc, tmp_path, "turn_on")
    assert bmc.sent("POST") == [{"ResetType": "On"}]


def test_the_power_button_is_never_pushed(bmc, tmp_path):
    bmc.resources[SYSTEM]["PowerState"] = "Off"
    bmc.reset["ResetType@Redfish.AllowableValues"] = ["PushPowerButton", "ForceOff"]
    with pytest.raises(DeviceError, match="neither"):
        switch(bmc, tmp_path, "turn_on")
    assert bmc.sent("POST") == []
