"""What real programs' own diaries show of the promises about throttles, instances and progress."""

from dataclasses import dataclass
from itertools import pairwise

from tests.audit import plant, promises, throttle_promises
from tests.audit.witness import STEP_S

LONGEST_STALL_S = 2.0
SHARE_WINDOW_S = 20.0
LEAST_RUN = 0.2
"""The most that a drill's program may need. The promised quarter leaves some room."""
TIMEOUT_S = 3.0
"""The shortest that a drill's program may have."""
STOPPED_S = 0.3
"""A shorter silence may be the machine's."""


@dataclass
class Diary:
    job: str
    token: int
    rank: int
    lines: list

    def __str__(self):
        return f"rank {self.rank} of {self.job}, instance {self.token}"

    def of(self, *whats):
        return [line for line in self.lines if line[1] in whats]

    @property
    def stalls(self):
        times_s = (t_s for t_s, _, _ in self.of("beat"))
        return [(begin, end) for begin, end in pairwise(times_s) if end - begin > STOPPED_S]


def read_diaries(folder, zero):
    diaries = []
    for path in folder.iterdir():
        job, token, rank = path.name.split("-")
        if lines := [(t_s - zero, what, step) for t_s, what, step in plant.read_lines(path)]:
            diaries.append(Diary(job, int(token), int(rank), sorted(lines, key=lambda it: it[0])))
    return diaries


def stalls(diary):
    spans = diary.stalls
    for begin_s, end_s in spans:
        if end_s - begin_s > LONGEST_STALL_S:
            yield "stall", f"{diary} stood still from {begin_s:.2f} to {end_s:.2f} s"
        until_s = begin_s + SHARE_WINDOW_S
        still_s = sum(max(0, min(end, until_s) - max(begin, begin_s)) for begin, end in spans)
        if still_s > (1 - LEAST_RUN) * SHARE_WINDOW_S:
            yield "share", f"{diary} stood still for {still_s:.1f} s of 20 from {begin_s:.2f} s"


def steps(diary):
    """A step needs every rank to run at once. One that saves may be held for any time."""
    for (begin_s, first, _), (end_s, second, _) in pairwise(diary.of("step", "save")):
        if first == second == "step" and end_s - begin_s > TIMEOUT_S:
            yield "timeout", f"{diary} made no step from {begin_s:.2f} to {end_s:.2f} s"


def instances(diaries):
    for old in diaries:
        if len(old.of("start")) > 1:
            yield "instances", f"{old} was started twice"
        for new in diaries:
            if old.job == new.job and old.token < new.token and new.lines[0][0] < old.lines[-1][0]:
                yield "instances", f"{new} began at {new.lines[0][0]:.2f} s, beside {old}"


def progress(record, diaries):
    starts = [
        {"job": diary.job, "instance": diary.token, "t_s": t_s, "progress_s": step * STEP_S}
        for diary in diaries
        for t_s, _, step in diary.of("start")
    ]
    yield from throttle_promises.behind_what_was_shown(record, starts)


def running_at_the_end(record, diaries):
    end_s = record.meter.t_s[-1]
    for job in {call["id"] for call in record.answered("job submit")}:
        steps_s = [t_s for diary in diaries if diary.job == job for t_s, _, _ in diary.of("step")]
        if max(steps_s, default=0) < end_s - TIMEOUT_S:
            yield "released", f"{job} made its last step at {max(steps_s, default=0):.2f} s"


def check(record, diaries):
    rules = promises.linearizable, promises.quorum, promises.targets, throttle_promises.verdicts
    return [
        *(finding for rule in rules for finding in rule(record)),
        *(finding for diary in diaries for rule in (stalls, steps) for finding in rule(diary)),
        *instances(diaries),
        *progress(record, diaries),
        *running_at_the_end(record, diaries),
        *(
            ("failed", f"{key}: {job['why']}")
            for key, job in throttle_promises.failures(record).items()
        ),
        *(("process", problem) for problem in record.site["problems"]),
    ]
