import pytest

from wattlease.config import fleet_file, sitefile

CONTROLLER = '[[controllers]]\nname = "a"\naddress = "10.0.0.1:7400"\napi = "10.0.0.1:7443"\n'


def saved(folder, text, encoding="utf-8"):
    (path := folder / "fleet.toml").write_text(text, encoding, newline="\r\n")
    return path


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_a_fleet_has_a_name_and_controllers(tmp_path, encoding):
    path = saved(tmp_path, f'fleet = "north"\n{CONTROLLER}[openadr]\nven_name = "v"', encoding)
    cluster = fleet_file.load(path)
    assert (cluster.name, len(cluster.controllers), cluster.servers) == ("north", 1, ())
    assert cluster.sections == {"openadr": {"ven_name": "v"}}
    with pytest.raises(ValueError, match="this is a fleet's file"):
        sitefile.load(path)


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ('fleet = "north"', "there are 0"),
        (f"fleet = true\n{CONTROLLER}", ":1: fleet must be its name"),
        (f'fleet = "north"\n{CONTROLLER}{CONTROLLER}', ":7: the name 'a' is used twice"),
        (f'fleet = "north"\n{CONTROLLER}[[relays]]', ":6: a fleet's file has no 'relays'"),
    ],
)
def test_a_mistake_is_named(tmp_path, text, cause):
    with pytest.raises(ValueError, match=cause):
        fleet_file.load(saved(tmp_path, text))
