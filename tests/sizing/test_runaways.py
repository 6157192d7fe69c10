"""Jobs whose end the scheduler's database never heard of are not sold as load."""

import json

import pytest

from tests.sizing.small import run_plan
from tests.sizing.test_job_history import read  # noqa: F401

DAY_S, BEGIN_S = 86_400, 1_767_571_200
HEADER = "JobID|Start|End|ElapsedRaw|NodeList\n"


def row(id, node, day, days=None, elapsed=""):
    start_s = BEGIN_S + day * DAY_S
    end = "Unknown" if days is None else start_s + round(days * DAY_S)
    return f"{id}|{start_s}|{end}|{elapsed}|n{node}\n"


MONTH = "".join(row(100 + 10 * day + n, n + 1, day, 0.99) for day in range(30) for n in range(10))


def test_a_plan_is_the_same_with_runaways_as_without_and_names_them(tmp_path):
    def plan(rows, *options):
        options = "--every", "3d", "--workers", "1", "--format", "json", *options
        result = run_plan(tmp_path, *options, jobs=HEADER + rows)
        return json.loads(result.stdout)["firm"], result.stderr

    ghosts = "".join(row(n + 1, n + 11, -300) for n in range(15))
    (true, quiet), (firm, warned) = plan(MONTH), plan(ghosts + MONTH)
    assert firm == true and "runaways" not in quiet
    assert "Left out as runaways: 15 jobs with no end" in warned and "1, 2, 3" in warned
    assert "Left out as runaways" in (tmp_path / "plan" / "plan.html").read_text()
    kept, warned = plan(ghosts + MONTH, "--keep-runaways")
    assert kept[-1]["median_mw"] > 2 * true[-1]["median_mw"] and "Counted as load" in warned


@pytest.mark.parametrize(
    ("rows", "counts", "note"),
    [
        (row(1, 20, 10), False, "Left out as runaways: 1 job with no end, and over 7 days old (1)"),
        (row(1, 20, -300, elapsed=330 * DAY_S), False, "Left out"),
        (row(1, 20, -100) + row(2, 21, -300, 301), False, "Left out"),
        (row(1, 20, 25), True, None),
        (row(1, 20, 10, elapsed=DAY_S), True, None),
        (row(1, 20, 10) + row(2, 21, 0, 14), True, None),
        (row(1, 20, 10) + row(1, 20, 10, 15), True, None),
        (row(1, 20, -300, 301), True, "Counted as load: 1 job of over 60 days (1)"),
    ],
)
def test_only_a_job_that_is_far_older_than_any_that_ended_is_left_out(read, rows, counts, note):  # noqa: F811
    history = read(HEADER + rows + MONTH)
    assert ("n20" in history.servers) == counts
    assert history.notes[0].startswith(note) if note else not history.notes


def test_in_a_list_that_no_scheduler_wrote_it_counts_with_a_warning(read):  # noqa: F811
    history = read("start,end,servers\n2026-01-01 10:00,,4\n2026-10-01 10:00,2026-10-01 12:00,1\n")
    assert list(history.servers) == [4, 1]
    assert (
        history.notes[0].startswith("Counted as load: 1 job") and "2026-01-01" in history.notes[0]
    )


def test_a_column_of_ends_that_is_empty_throughout_gets_a_warning(read):  # noqa: F811
    [note] = read(HEADER + row(1, 1, 0) + row(2, 2, 1)).notes
    assert note.startswith("No job has an end")
