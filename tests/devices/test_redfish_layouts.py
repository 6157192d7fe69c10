"""The ways in which BMCs differ, as DMTF's schemas and vendors' manuals describe them."""

import pytest

from tests.devices.fakes import CHASSIS, SYSTEM
from tests.devices.sites import control_of
from wattlease.model.ports import DeviceError

ALL_CHASSIS, CONTROLS = "/redfish/v1/Chassis", f"{CHASSIS}/Controls"
CONTROL = f"{CONTROLS}/PowerLimit"


def link(path):
    return {"@odata.id": path}


def paged(bmc, path, members):
    """One member a page."""
    pages = [path, *(f"{path}?$skip={skip}" for skip in range(1, len(members)))]
    for page, following, member in zip(pages, [*pages[1:], None], members, strict=True):
        more = {"Members@odata.nextLink": following} if following else {}
        bmc.resources[page] = {"Members": [link(member)], **more}


def with_control(bmc, takes=lambda change: True, **fields):
    """The server's limit is a control, behind a fan's and a GPU's. `Power` only reads."""
    control = {"ControlType": "Power", "PhysicalContext": "Chassis", "SetPoint": None}
    control |= {"ControlMode": "Disabled", **fields}
    others = {
        f"{CONTROLS}/Fans": control | {"ControlType": "Temperature"},
        f"{CONTROLS}/Gpu": control | {"PhysicalContext": "Accelerator"},
    }
    bmc.resources |= {**others, CONTROL: control}
    bmc.resources[CHASSIS]["Controls"] = link(CONTROLS)
    bmc.resources[f"{CHASSIS}/Power"] = {"PowerControl": [{"PowerConsumedWatts": 810}]}
    paged(bmc, CONTROLS, [*others, CONTROL])

    def write(change):
        if not takes(change):
            return 400
        control.update(change)
        return 200

    bmc.writers[CONTROL] = write
    return control


@pytest.mark.parametrize(
    "accepted",
    [("*", None), (None,), ("*",), ('"1"', '"2"')],
    ids=["OpenBMC", "older OpenBMC", "only a wildcard", "only a strong tag"],
)
def test_a_tag_that_never_matches_costs_one_refusal(bmc, tmp_path, accepted):
    bmc.matches = accepted.__contains__
    control = control_of(bmc, tmp_path)
    control.set_cap(600)
    bmc.requests.clear()
    control.set_cap(500)
    assert (bmc.limit["LimitInWatts"], len(bmc.sent("PATCH"))) == (500, 1)


def test_a_required_tag_that_moved_is_read_again(bmc, tmp_path):
    exact = bmc.matches

    def moves_once(etag):
        bmc.version, bmc.matches = 2, exact
        return False

    bmc.matches = moves_once
    control_of(bmc, tmp_path).set_cap(600)
    assert bmc.limit["LimitInWatts"] == 600


def test_a_refusal_behind_a_precondition_gives_its_own_reason(bmc, tmp_path):
    bmc.matches = lambda etag: etag is None
    with pytest.raises(DeviceError, match="200 is out of range"):
        control_of(bmc, tmp_path).set_cap(200)


def lenovo(change):
    return change.get("ControlMode") == ("Disabled" if change["SetPoint"] is None else "Manual")


def cray(change):
    return 400 <= change.get("SetPoint", 400) <= 1200


@pytest.mark.parametrize(
    ("takes", "fields", "mode"),
    [
        (lambda _: True, {"SetPointUnits": "W"}, "Automatic"),
        (lenovo, {"SetPointUnits": "Watt", "AllowableMin": 0, "AllowableMax": 1800}, "Manual"),
        (cray, {"SetPoint": 0, "SettingRangeMin": 400, "SettingRangeMax": 1200}, "Automatic"),
        (lambda change: "ControlMode" not in change, {"ControlMode": "Automatic"}, "Automatic"),
    ],
    ids=["DMTF", "Lenovo", "Cray EX", "read-only mode"],
)
def test_the_servers_own_control_is_set(bmc, tmp_path, takes, fields, mode):
    limit = with_control(bmc, takes, **fields)
    control = control_of(bmc, tmp_path)
    for _ in range(2):
        bmc.requests.clear()
        control.set_cap(640)
    assert (limit["SetPoint"], limit["ControlMode"], bmc.sent("PATCH")) == (640, mode, [])
    assert control.draw_w() == 810


@pytest.mark.parametrize(("takes", "off_w"), [(lenovo, None), (cray, 0)])
def test_a_control_is_switched_off_again(bmc, tmp_path, takes, off_w):
    limit = with_control(bmc, takes, SetPoint=off_w)
    control_of(bmc, tmp_path).probe(500)
    assert bmc.sent("PATCH")[0]["SetPoint"] == 500
    assert limit["ControlMode"] == "Disabled"


def test_a_busy_bmc_is_no_reason_for_a_lesser_mode(bmc, tmp_path):
    with_control(bmc)
    bmc.writers[CONTROL] = lambda _: 503
    with pytest.raises(DeviceError, match="503"):
        control_of(bmc, tmp_path).set_cap(640)
    assert bmc.sent("PATCH") == [{"SetPoint": 640, "ControlMode": "Automatic"}]


@pytest.mark.parametrize(
    ("fields", "limit_w", "range_w"),
    [
        ({"AllowableMin": 300, "AllowableMax": 900, "Increment": 25}, 625, (300, 900)),
        ({"AllowableNumericValues": [900, 400, None, 600, 700]}, 600, (400, 900)),
        ({"SettingRangeMin": 400, "SettingRangeMax": 620}, 620, (400, 620)),
        ({"AllowableMin": 0, "AllowableMax": 0}, 640, None),
    ],
)
def test_the_limit_is_one_that_the_control_allows(bmc, tmp_path, fields, limit_w, range_w):
    limit, control = with_control(bmc, **fields), control_of(bmc, tmp_path)
    control.set_cap(640)
    assert (limit["SetPoint"], control.range_w()) == (limit_w, range_w)


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"Implementation": "Monitored"}, "no power limit"),
        ({"SetPointType": "Monitor"}, "no power limit"),
        ({"PhysicalContext": "CPU"}, "no power limit"),
        ({"Oem": {"Hpe": {"LimitException": "HardPowerOff"}}}, "HardPowerOff"),
    ],
)
def test_a_control_that_cannot_serve_is_left_alone(bmc, tmp_path, fields, cause):
    with_control(bmc, **fields)
    with pytest.raises(DeviceError, match=cause):
        control_of(bmc, tmp_path).set_cap(640)
    assert bmc.sent("PATCH") == []


@pytest.mark.parametrize("status", [200, 400, 403, 405, 500, 501])
def test_a_limit_that_is_shown_and_not_served_gives_way_to_the_next(bmc, tmp_path, status):
    power = bmc.resources[bmc.power_path]
    limit, control = with_control(bmc), control_of(bmc, tmp_path)
    bmc.resources[bmc.power_path] = power
    bmc.writers[bmc.power_path] = lambda _: status
    control.set_cap(640)
    bmc.requests.clear()
    control.set_cap(600)
    assert limit["SetPoint"] == 600
    assert {path for _, path, _ in bmc.requests} == {CONTROL}


@pytest.mark.parametrize(
    "power",
    [None, b"<html>", {"PowerControl": [{"PowerConsumedWatts": 0}]}, {"PowerControl": [{}]}],
)
def test_the_reading_comes_from_wherever_there_is_one(bmc, tmp_path, power):
    with_control(bmc, Sensor={"DataSourceUri": f"{CHASSIS}/Sensors/Total"})
    bmc.resources |= {f"{CHASSIS}/Sensors/Total": {"Reading": 700}, bmc.power_path: power}
    if power is None:
        del bmc.resources[bmc.power_path]
    assert control_of(bmc, tmp_path).draw_w() == 700


@pytest.mark.parametrize("bmc", ["EnvironmentMetrics"], indirect=True)
def test_a_read_only_excerpt_leads_to_its_control(bmc, tmp_path):
    limit = with_control(bmc)
    del bmc.resources[CHASSIS]["Controls"]
    bmc.limit["DataSourceUri"] = CONTROL
    bmc.writers[bmc.power_path] = lambda _: 405
    control_of(bmc, tmp_path).set_cap(640)
    assert limit["SetPoint"] == 640


def test_a_control_that_appears_later_is_found(bmc, tmp_path):
    del bmc.resources[bmc.power_path]
    control = control_of(bmc, tmp_path)
    with pytest.raises(DeviceError, match=r"no power limit; GET .* 404"):
        control.set_cap(640)
    limit = with_control(bmc)
    control.set_cap(640)
    assert limit["SetPoint"] == 640


def test_the_entry_for_the_cpus_is_not_the_servers(bmc, tmp_path):
    cpus = {"PhysicalContext": "CPUSubsystem", "PowerConsumedWatts": 300, "PowerLimit": {}}
    bmc.resources[bmc.power_path]["PowerControl"].insert(0, cpus)
    bmc.writers[bmc.power_path] = lambda _: bmc.limit.update(LimitInWatts=640) or 200
    control = control_of(bmc, tmp_path)
    control.set_cap(640)
    assert bmc.sent("PATCH") == [{"PowerControl": [{}, {"PowerLimit": {"LimitInWatts": 640}}]}]
    assert control.draw_w() == 810


def other_chassis(bmc, name, kind, *systems):
    """It has a limit too, which must not be taken for the server's."""
    path = f"{ALL_CHASSIS}/{name}"
    links = {"ComputerSystems": [link(system) for system in systems]}
    bmc.resources[path] = {"ChassisType": kind, "Power": link(f"{path}/Power"), "Links": links}
    bmc.resources[f"{path}/Power"] = {"PowerControl": [{"PowerConsumedWatts": 1, "PowerLimit": {}}]}
    return path


@pytest.mark.parametrize("named", [True, False])
def test_the_servers_chassis_is_told_from_its_parts_and_its_housing(bmc, tmp_path, named):
    paths = [
        other_chassis(bmc, "gpu", "Module", SYSTEM),
        other_chassis(bmc, "box", "Enclosure", SYSTEM),
        f"{ALL_CHASSIS}/gone",
        CHASSIS,
    ]
    paged(bmc, ALL_CHASSIS, paths)
    bmc.resources[SYSTEM]["Links"]["Chassis"] = [link(path) for path in paths] if named else []
    assert control_of(bmc, tmp_path).draw_w() == 810


def test_with_no_link_either_way_only_a_sure_match_is_taken(bmc, tmp_path):
    del bmc.resources[SYSTEM]["Links"], bmc.resources[CHASSIS]["Links"]
    neighbour = other_chassis(bmc, "0", "Blade")
    paged(bmc, ALL_CHASSIS, [neighbour, CHASSIS])
    assert control_of(bmc, tmp_path).draw_w() == 810
    paged(bmc, ALL_CHASSIS, [neighbour])
    assert control_of(bmc, tmp_path).draw_w() == 1
    paged(bmc, "/redfish/v1/Systems", [SYSTEM, f"{SYSTEM}0"])
    with pytest.raises(DeviceError, match="no chassis that is known to hold"):
        control_of(bmc, tmp_path, system=SYSTEM).draw_w()


def test_a_second_system_on_a_later_page_is_seen(bmc, tmp_path):
    paged(bmc, "/redfish/v1/Systems", [SYSTEM, f"{SYSTEM}0"])
    with pytest.raises(DeviceError, match="exactly one system"):
        control_of(bmc, tmp_path).draw_w()


def test_pages_that_never_end_are_an_error(bmc, tmp_path):
    bmc.resources["/redfish/v1/Systems"]["Members@odata.nextLink"] = "/redfish/v1/Systems"
    with pytest.raises(DeviceError, match="pages"):
        control_of(bmc, tmp_path).draw_w()


@pytest.mark.parametrize("known", [False, True], ids=["at the start", "later"])
def test_a_busy_bmc_that_would_cut_the_power_gets_no_limit_by_another_place(bmc, tmp_path, known):
    power, bmc.limit["LimitException"] = bmc.resources[bmc.power_path], "HardPowerOff"
    with_control(bmc)
    bmc.resources[bmc.power_path], control = power, control_of(bmc, tmp_path)
    if known:
        control.draw_w()
    for busy, cause in (([bmc.power_path], "503"), ([], "HardPowerOff")):
        bmc.busy = busy
        with pytest.raises(DeviceError, match=cause):
            control.set_cap(640)
    assert bmc.sent("PATCH") == []


def test_an_enclosure_is_not_taken_for_a_blade_that_is_busy(bmc, tmp_path):
    frame = f"{ALL_CHASSIS}/Frame"
    whole = {"PowerControl": [{"PowerConsumedWatts": 9000, "PowerLimit": {}}]}
    parts = {"Power": link(f"{frame}/Power"), "Links": {"ComputerSystems": [link(SYSTEM)]}}
    bmc.resources |= {frame: {"ChassisType": "Enclosure", **parts}, f"{frame}/Power": whole}
    bmc.resources[SYSTEM]["Links"] = {"Chassis": [link(CHASSIS), link(frame)]}
    bmc.busy, control = [CHASSIS], control_of(bmc, tmp_path)
    with pytest.raises(DeviceError, match="503"):
        control.draw_w()
    bmc.busy = []
    assert control.draw_w() == 810


def test_a_deadly_exception_is_remembered_while_its_place_is_gone(bmc, tmp_path):
    power, bmc.limit["LimitException"] = bmc.resources[bmc.power_path], "HardPowerOff"
    with_control(bmc)
    bmc.resources[bmc.power_path], control = power, control_of(bmc, tmp_path)
    control.draw_w()
    del bmc.resources[bmc.power_path]
    with pytest.raises(DeviceError, match="HardPowerOff"):
        control.set_cap(640)
