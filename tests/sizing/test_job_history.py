"""The files in `sacct/` are what Slurm 22.05 printed of the same jobs, with various options."""

import gzip
from datetime import UTC, datetime
from math import inf
from pathlib import Path
from zoneinfo import ZoneInfo

import pytest

from tests.sizing.small import SITE
from wattlease.config import sitefile
from wattlease.sizing.job_history import read_history

SAMPLES = Path(__file__).with_name("sacct")
OSLO = ZoneInfo("Europe/Oslo")
START_S = 1799442534
HEADER = "JobID|Start|End|NodeList|Comment\n"
CLEAN = "start,end,servers,team\n2027-01-08 10:00,2027-01-08 11:30,2,Økonomi\n"


@pytest.fixture
def read(tmp_path):
    def read(content, name="jobs.txt", site=SITE):
        (tmp_path / "site.toml").write_text(site)
        path = tmp_path / name
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        with path.open("rb") as file:
            return read_history(path, file, sitefile.load(tmp_path / "site.toml"), OSLO)

    return read


def sample(name):
    return (SAMPLES / f"{name}.txt").read_text()


def rows(history):
    columns = history.start_s, history.end_s, history.servers, history.cpus, history.terms
    return list(zip(*columns, strict=True))


@pytest.mark.parametrize("name", ["recommended", "steps", "epoch", "all"])
def test_each_layout_of_sacct_gives_the_jobs_that_ran_and_none_of_their_steps(read, name):
    history = read(sample(name))
    assert list(history.servers) == ["n[1-2]", "n4", "n3", "n3"]
    assert list(history.start_s) == [START_S] * 4 and list(history.cpus) == [128, 1, 1, 1]
    still_running_s = 12 if name == "all" else inf  # Only that file says for how long it had.
    assert list(history.end_s - START_S) == [8, still_running_s, 5, 5]
    assert [x.rule.pause for x in history.terms] == [None, None, "never", "never"]


def test_columns_of_fixed_width_are_read_unless_a_cell_that_matters_was_cut(read):
    whole = sample("columns").replace("wattlease:pau+", " " * 14)
    assert list(read(whole).servers) == ["n[1-2]", "n4", "n3", "n3"]
    for text, line in ((sample("columns"), 8), (whole.replace("n[1-2]", "n[1,3+"), 3)):
        with pytest.raises(ValueError, match=f"jobs.txt:{line}: .*run it with --parsable2"):
            read(text)


def test_a_waiting_job_is_left_out_though_truncating_gave_it_times(read):
    assert list(read(sample("truncated")).end_s - START_S) == [8, 14, 5, 5]


def test_a_comment_may_hold_bars_quotes_and_line_breaks(read):
    times = f"{START_S}|{START_S + 9}"
    text = f'JobID|Comment|Start|End|NodeList\n1|"a|b\nc wattlease:pause=never|{times}|n1\n'
    history = read(f"{text}2||{times}|n2\n")
    assert list(history.servers) == ["n1", "n2"] and history.terms[0].rule.pause == "never"


def test_the_sites_rules_give_each_job_its_terms_and_the_files_own_columns_come_first(read):
    site = SITE + '[slurm.partitions.io]\nworkload = "light"\n[slurm.qos.high]\nweight = 5\n'
    times = f"{START_S},{START_S + 9}"
    text = f"start,end,nodes,partition,qos,weight\n{times},n1,io,high,\n{times},n2,,high,7\n"
    rules = [terms.rule for terms in read(text, site=site).terms]
    assert [(x.workload, x.weight) for x in rules] == [("light", 5), (None, 7)]


def test_in_the_hour_that_comes_twice_a_job_counts_only_while_it_surely_ran(read):
    spans = ("01:30", "02:30"), ("02:50", "02:10"), ("02:30", "03:30")
    lines = (f"1|2026-10-25T{start}:00|2026-10-25T{end}:00|n1|\n" for start, end in spans)
    history = read(HEADER + "".join(lines))
    assert list(history.end_s - history.start_s) == [3600, 3600]
    assert history.start_s[1] == datetime(2026, 10, 25, 1, 30, tzinfo=UTC).timestamp()


def test_the_span_leaves_out_the_times_of_which_only_long_jobs_are_known(read):
    times = (-900, -900, 50), (10, 20, 30), (60, 70, 999), (80, 500, 600)
    lines = ("|".join(str(START_S + x) for x in each) + "|n1\n" for each in times)
    history = read("Submit|Start|End|NodeList\n" + "".join(lines))
    assert history.span_s == (START_S + 30, START_S + 80)


@pytest.mark.parametrize(
    "saved",
    [
        CLEAN.replace(",", ";").replace("\n", "\r\n").encode("utf-8-sig"),
        CLEAN.replace(",", "\t").encode("utf-16"),
        "Jobs in January,,,\n\n" + CLEAN + ",,,\n\n",
        'Team, Nodes, Start Time, Duration\n"Økonomi", 2.0, 8.1.2027 10:00, 1:30:00\n',
        "start,end,servers,team\n2027-01-08T09:00Z,2027-01-08 11:30 AM,2,Økonomi,\n",
    ],
)
def test_a_sheet_as_people_save_it_reads_like_a_clean_one(read, saved):
    assert rows(read(saved)) == rows(read(CLEAN))


def test_a_compressed_file_is_read_unless_it_is_cut_short(read):
    packed = gzip.compress(CLEAN.encode())
    assert rows(read(packed, "jobs.gz")) == rows(read(CLEAN))
    with pytest.raises(ValueError, match="cannot be read"):
        read(packed[:-12], "jobs.gz")


FAULTS = {
    "no column Start, and no End, and no NodeList": sample("default"),
    "no line names the columns": sample("headless"),
    "jobs.txt:2: .*SLURM_TIME_FORMAT": sample("relative"),
    "jobs.txt:2: this row has 8 cells, and the header 7": sample("commas"),
    "jobs.txt:6: this row has 7 cells": sample("recommended")[:-20],
    "this is JSON": '{\n"jobs": []}',
    "the day or the month first": CLEAN.replace("2027-01-08", "01/08/2027"),
    "before its start": CLEAN.replace("11:30", "09:30"),
    "the site file has no 'other1'": CLEAN.replace(",2,", ",other[1-2],"),
    "neither a number of servers nor their names": CLEAN.replace(",2,", ",-2,"),
    "do one or the other": CLEAN + "2027-01-08 10:00,,n1,\n",
    "no workload 'Økonomi'": CLEAN.replace("team", "workload"),
    "save the file as UTF-8": CLEAN.encode("cp1252"),
    "a line of over": "x" * 200_000,
}


@pytest.mark.parametrize("cause", FAULTS)
def test_a_file_that_cannot_be_read_rightly_is_refused_with_the_cause(read, cause):
    with pytest.raises(ValueError, match=cause):
        read(FAULTS[cause])


TIMES = f"{START_S}|{START_S + 9}"


@pytest.mark.parametrize("servers", ["2", "n[1-2]"])
def test_steps_are_no_jobs_whatever_the_servers_column_is_called(read, servers):
    ids = "12", "12.batch", "12.0", "13.0"  # A spreadsheet has made the last of job 13.
    history = read("JobID|Start|End|servers\n" + "".join(f"{x}|{TIMES}|{servers}\n" for x in ids))
    assert len(history.start_s) == 2


def test_a_job_that_two_joined_exports_list_counts_once_and_ends(read):
    running, ended = f"1|{START_S}|Unknown|n1|\n", f"1|{TIMES}|n1|\n"
    for text in (running + ended, ended + running):
        assert rows(read(HEADER + text)) == rows(read(HEADER + ended))


@pytest.mark.parametrize(
    ("text", "says"),
    [
        (f"{HEADER}31000000_12+|{TIMES}|n1|", "a job or one of its steps"),
        ("Start,Start time,End,servers\n2027-01-08,10:00,2027-01-09 10:00,2", "time of day"),
        (f"Start|End|NodeList|QOS\n{TIMES}|n1|Hasty", "a rule for 'hasty'"),
        (f"Start|End|NodeList\n{TIMES}|n[1-2]\n{TIMES}|n1", "a step of the job above"),
        (f"start,duration,servers\n{START_S},2.5,1", "not a duration"),
        (f"start,duration,servers\n{START_S},90,1", "not a duration"),
    ],
)
def test_a_history_that_would_overstate_the_firm_power_is_refused(read, text, says):
    with pytest.raises(ValueError, match=says):
        read(text, site=f'{SITE}\n[slurm.qos.hasty]\npause = "never"\n')


def test_counted_tasks_of_one_id_that_end_apart_are_separate_jobs(read):
    tasks = "".join(f"1,{START_S},{START_S + for_s},1\n" for for_s in (5, 6, 7))
    assert len(read(f"JobID,Start,End,servers\n{tasks}").start_s) == 3
