"""Passwords that change, accounts that may only read, and BMCs with several systems."""

import asyncio
import os
from contextlib import closing, suppress

import pytest
from msgspec.structs import replace

from tests.devices.fakes import SYSTEM, FakeBmc, FakeClock, FakeServer
from tests.devices.sites import CPU, bmc_devices, redfish_table, site_with
from tests.devices.test_redfish import switch
from wattlease.devices import bmc_password, settings
from wattlease.devices.factory import open_control, open_power, open_switches
from wattlease.devices.redfish import Bmc
from wattlease.model.ports import DeviceError

BASEBOARD = "/redfish/v1/Systems/HGX_Baseboard_0"


class Account:
    def __init__(self, bmc, folder, clock):
        self._bmc, self._clock, self._file = bmc, clock, folder / "bmc-password"
        self._devices = settings.read({"devices": bmc_devices(bmc, folder)})
        self._machine = replace(FakeServer().machine, bmc_refusals=folder / "refusals")

    def daemon(self):
        return open_control(self._devices, "cpu", "n0", self._machine).draw_w

    def controller(self):
        return Bmc(self._devices.redfish, "n0").system

    def save(self, text):
        self._file.write_bytes(text.encode())
        os.utime(self._file, (self._clock.now, self._clock.now))

    def poll(self, seconds, *readers):
        """How many readings there were."""
        good = 0
        for _ in range(seconds):
            self._clock.sleep(1)
            for read in readers:
                with suppress(DeviceError):
                    good += bool(read())
        return good


@pytest.fixture
def account(bmc, tmp_path, monkeypatch):
    monkeypatch.setattr(bmc_password, "time", clock := FakeClock())
    return Account(bmc, tmp_path, clock)


def test_a_stale_password_is_refused_under_five_times_however_often_daemons_restart(bmc, account):
    leader, guard = account.controller(), account.daemon()
    assert account.poll(2, leader, guard) == 4
    bmc.password = "new"
    for _ in range(15):
        assert account.poll(60, account.daemon(), guard, leader) == 0
    assert bmc.most_refusals == 4
    account.save("new\n")
    assert account.poll(1, account.daemon(), guard, leader) == 3


def test_the_daemons_own_power_shares_the_count(bmc, tmp_path):
    sections = {"devices": bmc_devices(bmc, tmp_path, password="wrong")}
    for _ in range(5):
        open_power(sections, CPU, "n0", FakeServer().machine, None, tmp_path / "run").close()
    assert bmc.most_refusals <= 2


def test_the_file_may_change_before_the_bmc_and_no_reading_is_lost(bmc, account):
    agent = account.daemon()
    account.poll(1, agent)
    account.save("\ufeffnew\r\n")
    assert account.poll(30, agent) == 30
    bmc.password = "new"
    assert (account.poll(30, agent), bmc.most_refusals) == (30, 1)


@pytest.mark.parametrize(
    ("policy", "pause_s"),
    [
        ({"AccountLockoutThreshold": 0}, 65),
        ({"AccountLockoutThreshold": 5, "AccountLockoutCounterResetAfter": 30}, 125),
        ({"AccountLockoutThreshold": 5}, 960),
    ],
)
def test_a_good_password_is_tried_again_once_the_bmc_has_forgotten(bmc, account, policy, pause_s):
    bmc.resources["/redfish/v1/AccountService"] = policy
    account.poll(1, agent := account.daemon())
    bmc.password = "its user table is not loaded yet"
    account.poll(2, agent)
    bmc.password = "secret"
    assert account.poll(pause_s + 2, agent) == 3


def said(message_id):
    return {"error": {"@Message.ExtendedInfo": [{"MessageId": message_id}]}}


@pytest.mark.parametrize(
    "answer",
    [
        (403, said("Base.1.8.InsufficientPrivilege")),
        (401, {}),
        (400, said("Base.1.8.InsufficientPrivilege")),
        (400, said("Base.1.8.ActionParameterNotSupported")),
        (400, said("iLO.2.14.LicenseKeyRequired")),
        (405, {}),
        (500, {}),
    ],
)
def test_a_switch_that_could_not_bring_its_server_back_never_reads_on(bmc, tmp_path, answer):
    bmc.reset_answer = answer
    with pytest.raises(DeviceError, match="never powered off"):
        switch(bmc, tmp_path, "is_on")
    bmc.resources[SYSTEM]["PowerState"] = "Off"
    assert switch(bmc, tmp_path, "is_on") is False


@pytest.mark.parametrize(
    "answer", [(204, None), (409, {}), (400, said("iLO.2.14.InvalidOperationForSystemState"))]
)
def test_a_switch_is_proved_once_and_only_on_a_running_server(bmc, tmp_path, answer):
    async def read(*states):
        switches = open_switches(site_with({"redfish": redfish_table(bmc, tmp_path)}))
        for state, posts in states:
            bmc.resources[SYSTEM]["PowerState"] = state
            assert await switches.is_on("n0") == (state != "Off")
            assert bmc.sent("POST") == [{"ResetType": "On"}] * posts
        await switches.close()

    bmc.reset_answer = answer
    asyncio.run(read(("Off", 0), ("PoweringOff", 0), ("On", 1), ("On", 1)))


def test_reset_types_may_be_listed_in_a_resource_of_their_own(bmc, tmp_path):
    bmc.reset_answer = 204, None
    del bmc.reset["ResetType@Redfish.AllowableValues"]
    bmc.reset["@Redfish.ActionInfo"] = f"{SYSTEM}/Info"
    listed = {"Name": "ResetType", "AllowableValues": ["ForceOff", "ForceOn"]}
    bmc.resources[f"{SYSTEM}/Info"] = {"Parameters": [listed]}
    assert switch(bmc, tmp_path, "is_on")
    assert bmc.sent("POST") == [{"ResetType": "ForceOn"}]


def add_system(bmc, path, **members):
    bmc.resources["/redfish/v1/Systems"]["Members"].insert(0, {"@odata.id": path})
    bmc.resources[path] = {"PowerState": "Off", **members}


def test_a_board_of_gpus_is_not_taken_for_the_host(bmc, tmp_path):
    add_system(bmc, BASEBOARD)
    assert switch(bmc, tmp_path, "is_on")


def test_one_of_two_hosts_must_be_named_and_other_servers_need_no_name(bmc, tmp_path):
    add_system(bmc, f"{SYSTEM}0", Actions=bmc.resources[SYSTEM]["Actions"])
    with pytest.raises(DeviceError, match=r"devices\.redfish\.systems"):
        switch(bmc, tmp_path, "is_on")
    with closing(FakeBmc()) as plain:
        urls = {"n0": bmc.url, "n1": bmc.url, "n2": plain.url}
        table = redfish_table(bmc, tmp_path, urls=urls, systems={"n0": SYSTEM, "n1": f"{SYSTEM}0"})
        switches = open_switches(site_with({"redfish": table}, servers=3))
        assert [asyncio.run(switches.is_on(name)) for name in urls] == [True, False, True]
        asyncio.run(switches.close())
