import shutil
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from tests.daemons.rig import small_site
from wattlease.config import sitefile
from wattlease.model.hosts import expand
from wattlease.model.site import Server

EXAMPLES = Path(__file__).parents[2] / "examples"
EXAMPLE = (EXAMPLES / "site.toml").read_text()
SMALL = sitefile.dumps(replace(small_site(), servers=())).replace("servers = []", "")


def load(folder, text, **named):
    shutil.copy(EXAMPLES / "inventory.csv", folder)
    (folder / "site.toml").write_text(text)
    return sitefile.load(folder / "site.toml", **named)


def load_inventory(folder, content):
    (folder / "servers.csv").write_bytes(content)
    return load(folder, f'inventory = "servers.csv"\n{SMALL}').servers


def test_the_example_reads_as_it_says():
    site = sitefile.load(EXAMPLES / "site.toml")
    assert (len(site.servers), site.halls) == (12_000, ("north", "east", "south"))
    assert site.servers[5] == Server("gpu0006", "gpu", "north", "gpu0005", "gpu0006")
    assert site.servers[-5] == Server("cpu7196", "cpu", "south", "S-120", "10.3.9.20")
    assert (site.type_named["gpu"].peak_w, site.ramp_mw_per_s) == (7400, 1)
    assert (site.ratings.meter_lag_s, site.ratings.cap_fail_rate) == (0.5, 0.03)


def test_a_written_site_reads_back_the_same(tmp_path):
    example = sitefile.load(EXAMPLES / "site.toml")
    for site in (example, replace(small_site(), name='a "b" ü', sections={"jobs": {"user": "x"}})):
        assert load(tmp_path, sitefile.dumps(site)) == site


def test_a_server_keeps_only_its_own_part():
    whole = sitefile.load(EXAMPLES / "site.toml")
    part = sitefile.load_for_server(EXAMPLES / "site.toml", "cpu7200")
    assert part.servers == (replace(whole.servers[-1], relays=("relay12", "relay01")),)
    assert part.relays_of(0) == whole.relays_of(11_999) == ("relay12", "relay01")


@pytest.mark.parametrize(
    ("right", "wrong", "cause"),
    [
        ('peak_w = "7.4kW"', 'peak_w = "7.4"', "peak_w: '7.4' has no unit"),
        ('peak_w = "7.4kW"', "peak_w = 7.4kW", "need straight quotes"),
        ('peak_w = "7.4kW"', "peak_w = 7.4", r"peak_w \(7.4 W\) is below min_cap_w"),
        ('peak_w = "7.4kW"', "peak_w = nan", "not finite"),
        ('peak_w = "7.4kW"', "peak_w = true", "got `bool`"),
        ('peak_w = "1.5kW"', 'peek_w = "1.5kW"', "did you mean 'peak_w'"),
        ('idle_w = "300W"', "idle_w = -300", "negative"),
        ('"500ms"', '"500kW"', "unknown unit 'kW'"),
        ('cap_fail_rate = "3%"', "cap_fail_rate = 3", "a share below 1"),
        ("slowdown = 0.55", 'slowdown = "21%"', "a plain number"),
        ('"1MW/s"', '"0MW/s"', "above 0"),
        ("[ratings]", "[rating]", "did you mean 'ratings'"),
        ('name = "halvard"', "format = 2", "format"),
        ('"inventory.csv"', '"gone.csv"', "there is no file"),
        ("gpu[1601-3200]", "gpu[1600-3200]", "'gpu1600' is used twice"),
        ("gpu[1601-3200]", "gpu[3200-1601]", "runs backwards"),
        ("gpu[1601-3200]", "../gpu[1601-3200]", "cannot name a node"),
        ("gpu[1601-3200]", "Relay01", "used twice"),
        ('"cpu", hall = "east"', '"cpus", hall = "east"', "did you mean 'cpu'"),
        ('"cpu", hall = "east"', '"cpu", hall = "East"', "is spelled 'east' further up"),
        ('"cpu", hall = "east"', '"cpu"', "lacks the key 'hall'"),
        ("10.2.0.22:7401", "10.2.0.22", "not an address"),
        ("10.2.0.22:7401", "10.2.0.21:7401", "already used by relay02"),
        ("10.2.0.22:7401", "0.0.0.0:7401", "no address at which others can reach"),
        ('name = "store2"', 'name = "control2"', "used twice"),
        ('server_type = "cpu"', 'server_type = "tpu"', "unknown server type"),
        ('busy_w = "1.4kW"', 'busy_w = "1.6kW"', "must lie between"),
    ],
)
def test_an_error_names_its_line_and_cause(tmp_path, right, wrong, cause):
    line = EXAMPLE[: EXAMPLE.index(right)].count("\n") + 1
    with pytest.raises(sitefile.SiteFileError, match=f"site.toml:{line}: .*{cause}"):
        load(tmp_path, EXAMPLE.replace(right, wrong, 1))


@pytest.mark.parametrize(
    ("timing", "cause"),
    [('lease_s = "3s"', "a slow election caps the site"), ('lease_s = "9s"', "less than 10 s")],
)
def test_an_unsafe_timing_budget_is_refused(tmp_path, timing, cause):
    line = EXAMPLE.count("\n") + 2
    with pytest.raises(sitefile.SiteFileError, match=f":{line}: unsafe timing: .*{cause}"):
        load(tmp_path, f"{EXAMPLE}[timing]\n{timing}\n")


@pytest.mark.parametrize(("servers", "relays"), [(1, 1), (2001, 2)])
def test_too_few_relays_are_refused(tmp_path, servers, relays):
    with pytest.raises(sitefile.SiteFileError, match=f"need {relays + 1} .*relays"):
        load(tmp_path, sitefile.dumps(small_site(servers, relays)))


def test_a_sections_own_error_gets_a_line(tmp_path):
    def refuse(site):
        raise ValueError("jobs.user: no such user")

    line = EXAMPLE.count("\n") + 3
    with pytest.raises(sitefile.SiteFileError, match=f":{line}: jobs.user"):
        load(tmp_path, f'{EXAMPLE}[jobs]\ncgroups = true\nuser = "x"\n', checks={"jobs": refuse})


@pytest.mark.parametrize(
    "content",
    [
        "name,type,hall,rack\nb,cpu,Süd,7\na,cpu,Süd,7".encode(),
        "sep=;\r\nHost Name;Server type;HALL ;Rack\r\na;cpu;Süd;7\r\nb;cpu;Süd;7\r\n".encode(
            "utf-8-sig"
        ),
        "Servers, May\t\n\n\tnode\ttype\thall\track\n\ta, b\tcpu\tSüd\t7\n\t\t\t\t\n".encode(
            "utf-16"
        ),
        'rack,notes,hall,type,name\r7,"a,\nb",Süd , cpu,a\r7,,Su\u0308d,cpu,b,,\r'.encode(),
        "name,type,hall,rack,notes\na,cpu,Süd,7,".encode() + b"caf\xe9\nb,cpu,S\xc3\xbcd,7\n",
    ],
)
def test_an_inventory_reads_the_same_however_it_was_saved(tmp_path, content):
    expected = tuple(Server(name, "cpu", "Süd", "7", name) for name in "ab")
    assert load_inventory(tmp_path, content) == expected


@pytest.mark.parametrize(
    ("content", "error"),
    [
        (b"", ":1: the header must name"),
        (b"title\nname,type,rack\n", ":2: .*lacks 'hall'"),
        (b"name,node,type,hall,rack\n", ":1: .*all give the name"),
        (b"name,type,hall,rack\n", ":1: no servers"),
        (b'name,type,hall,rack,x\na,cpu,1,1,"\n"\n\na,cpu,1,1\n', ":5: .*used twice"),
        (b"name,type,hall,rack\na,cpu,,1\n", ":2: the hall is empty"),
        (b"name,type,hall,rack\ngpu 1,cpu,1,1\n", ":2: .*has a space"),
        (b"name,type,hall,rack\na,cpu,1,1,2\n", ":2: .*more cells"),
        (b"name,type,hall,rack\na,cpu,S\xfcd,1\n", ":2: .*save the file as UTF-8"),
        (b"name,type,hall,rack,host\na[1-3],cpu,1,1,h[1-2]\n", ":2: .*2 hosts for 3 names"),
        (b'name,type,hall,rack,x\na,cpu,1,1,"19 inch\nb,cpu,1,1,\n', ":2: not valid CSV"),
    ],
)
def test_an_inventorys_error_names_its_line_and_cause(tmp_path, content, error):
    with pytest.raises(sitefile.SiteFileError, match=f"servers.csv{error}"):
        load_inventory(tmp_path, content)


def test_ranges_expand():
    assert expand("g[08-10,2], x") == ["g08", "g09", "g10", "g2", "x"]
    assert expand("r[1-2]n[9-10]") == ["r1n9", "r1n10", "r2n9", "r2n10"]


@pytest.mark.parametrize("text", ["", "a[1", "a]", "a[]", "a[x]", "a[1-05]", "a[1-9999][1-9999]"])
def test_bad_ranges_are_refused(text):
    with pytest.raises(ValueError, match=r"name|bracket|range|padded"):
        expand(text)


@settings(derandomize=True, max_examples=150, deadline=None)
@given(st.data())
def test_any_value_anywhere_gives_a_site_or_a_site_file_error(tmp_path_factory, data):
    lines = sitefile.dumps(small_site()).splitlines()
    at = data.draw(st.integers(0, len(lines) - 1))
    values = ["1", "-1", "inf", "9" * 400, '""', '"x"', "[]", "[1]", "{}", "[{}]", "2020-01-01"]
    lines[at] = f"{lines[at].split('=')[0]} = {data.draw(st.sampled_from(values))}"
    try:
        assert load(tmp_path_factory.mktemp("site"), "\n".join(lines)).servers
    except sitefile.SiteFileError as error:
        assert "site.toml" in str(error)


def test_servers_that_were_sorted_above_the_header_are_read(tmp_path):
    content = b"Our servers,,,\na,cpu,1,1\nname,type,hall,rack\nz,cpu,1,1\n"
    assert [server.name for server in load_inventory(tmp_path, content)] == ["a", "z"]


@pytest.mark.parametrize(("first", "other"), [("ü", "u\u0308"), ("u\u0308", "ü")], ids=["c", "d"])
def test_an_accent_may_be_written_either_way_and_a_name_keeps_its_first(tmp_path, first, other):
    row = f"{other},{other},{other}"
    (tmp_path / "more.csv").write_text(f"name,type,hall,rack\nc,{row}\n", "utf-8")
    text = SMALL.replace('\nname = "cpu"', f'\nname = "{first}"').replace('"cpu"', f'"{other}"')
    for name, it in (("a", first), ("b", other)):
        text += f'[[servers]]\nnames = "{name}"\ntype = "{it}"\nhall = "{it}"\nrack = "{it}"\n'
    text += (
        f'[[workloads]]\nname = "{first}"\nserver_type = "{other}"\nbusy_w = 1000\nslowdown = 0.5\n'
    )
    text += f'[slurm.default]\nworkload = "{other}"\n[devices.types."{other}"]\n'
    site = load(tmp_path, f'inventory = "more.csv"\n{text}[jobs]\nuser = "{other}"\n')
    assert [(x.type, x.hall, x.rack) for x in site.servers] == [(first,) * 3] * 3
    assert site.sections == {
        "slurm": {"default": {"workload": first}},
        "devices": {"types": {first: {}}},
        "jobs": {"user": other},
    }


def test_two_workloads_may_not_differ_only_in_how_an_accent_is_written(tmp_path):
    table = '[[workloads]]\nname = "{}"\nserver_type = "cpu"\nbusy_w = 1000\nslowdown = 0.5\n'
    servers = '[[servers]]\nnames = "a"\ntype = "cpu"\nhall = "h"\n'
    with pytest.raises(sitefile.SiteFileError, match="is used twice"):
        load(tmp_path, SMALL + servers + table.format("ü") + table.format("u\u0308"))
