"""Checkpoints for an unmodified program that, when told, writes its files and exits.

This supervisor runs as the job's user and among the job's processes. So it is frozen with them,
and a link in the working folder leads nowhere that the job could not go itself.
"""

import encodings.idna  # noqa: F401  (sockets load it late, when the job's user may not read it)
import os
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path, PurePath

from wattlease.job.attendance import GangMember, Proposal
from wattlease.job.mailbox import say
from wattlease.model.jobs import ExitCheckpoint, JobSpec, signal_named
from wattlease.model.tasks import Start
from wattlease.runner import habits, outcomes
from wattlease.runner.folders import KEEPER_LOST
from wattlease.runner.kept_files import KeptFiles, Stamps
from wattlease.runner.outcomes import EarlierAnswers, Next, Sequel
from wattlease.runner.room import declared_bytes
from wattlease.runner.taken_files import only_logged, put_back, taken
from wattlease.runner.telling import WRITER_PATIENCE_S, HowToTell, Telling
from wattlease.runner.tracebacks import Tracebacks
from wattlease.runner.unmodified import AwakeClock, ProcessTree

HANDLER_PATIENCE_S = 30.0
"""How long an order waits for a starting program to be ready, before it is answered "no"."""
LONGER = 30
"""Each further order that gives no file makes it wait this many times longer before the next."""
FORKING_S = 0.3
"""A script that is this young may be about to start its program."""
REORDER_S = 8.0
"""A failed save is ordered again after 3 s, or by a new leader about 5 s after the old one died."""
NO_FORMAT = 256
"""Above every format. A meeting gives the greatest value, so formats are counted down from here."""
SAVES_WHEN_TOLD = ".wattlease-saves-when-told"
"""An empty file in a rank's checkpoint, which the next instance takes out of the working folder."""


class ExitMode:
    def __init__(self, start: Start, environment: dict[str, str], tracebacks: Tracebacks) -> None:
        self._start, self._environment, self._tracebacks = start, environment, tracebacks
        self._rule = rule = checked_rule(start.spec)
        number = signal_named(rule.signal) if rule.signal else None
        self._order = HowToTell(rule, number, start.spec.pause_s)
        self._member = GangMember(environment | {"LOCAL_RANK": "0", "LOCAL_WORLD_SIZE": "1"}, 0.0)
        self._files = KeptFiles(rule, self._member.mailbox.work, self._member.links)
        self._clock = AwakeClock()
        self._format = start.format or NO_FORMAT - 1
        """The oldest in which a rank of the gang was started. Its keepers' protocol is followed."""
        self._history = EarlierAnswers(has_files=start.shard is not None)
        with suppress(OSError):
            os.unlink(SAVES_WHEN_TOLD)
            self._history.saves_when_told = True
        self._finished = self._waited = False
        self._at_start: Stamps = {}
        self._last_exit = 0
        """The first order that was answered with the files from which the program was started."""
        self._launch(rule.resume if start.shard is not None else start.spec.command)

    def run(self) -> int:
        """Run the program, and again after each checkpoint, until it really ends."""
        while not (code := 0 if self._finished else self._program.poll()):
            proposal = self._member.agree(extra=(code is None) * (NO_FORMAT - self._format))
            if not proposal.extra:
                return 0
            self._format = min(self._format, NO_FORMAT - proposal.extra)
            if proposal.save and self._is_adrift():
                return KEEPER_LOST
            if not proposal.save or not (telling := self._prepare(proposal)):
                self._clock.sleep()
            elif (code := self._checkpoint(telling, proposal.save)) is not None:
                break
        if code and code != KEEPER_LOST:
            self._store_last_exit()
        return code

    @property
    def _progress_s(self) -> float:
        return self._start.progress_s + self._clock.slept_s

    def _launch(self, command: tuple[str, ...]) -> None:
        if self._rule.stop_file:
            with suppress(OSError):
                os.unlink(self._rule.stop_file)
        self._at_start, self._waited = self._files.stamps(), False
        self._program = ProcessTree(command, self._environment, self._clock)

    def _prepare(self, proposal: Proposal) -> Telling | None:
        """Whatever can be known to fail is refused now, while no rank has been stopped."""
        cause, telling = "", None
        try:
            telling = self._telling(proposal.save)
        except Exception as error:  # No error of ours may cost the program its life.
            cause = str(error) or repr(error)
        if self._format == 2:  # A keeper of 0.2.0 has one round here.
            if cause:
                self._member.fail(proposal.save, cause)
        elif self._member.on_any_rank(bool(cause)):
            self._member.fail(proposal.save, cause)
            return None
        return None if self._member.on_any_rank(telling is None) else telling

    def _telling(self, number: int) -> Telling | None:
        """None while the program is not ready. Raises if it should not be told at all."""
        program = self._program
        if program.poll() is not None:
            raise ValueError("a rank has ended, so there is no whole gang to resume")
        self._require_hope()
        if not self._is_ready():
            return None
        folder = Path(self._rule.stop_file or ".").parent
        if not os.access(folder, os.W_OK | os.X_OK):
            raise ValueError(f"the stop file cannot be made in {str(folder)!r}")
        self._member.discard_checkpoints(before=number)
        # Until it has written its files, only its description says how large they are.
        self._files.check(0 if self._history.has_files else declared_bytes(self._start.spec))
        return Telling(self._order, program, self._files, self._at_start, self._clock)

    def _require_hope(self) -> None:
        """One that only saves by itself must be left to get there. Rank 0 speaks for its gang."""
        again = self._history.fileless - 1
        early = again > 0 and self._program.age_s < HANDLER_PATIENCE_S * LONGER**again
        if early and (self._start.rank == 0 or self._history.gone) and self._has_no_news():
            names = ", ".join(self._rule.files)
            raise ValueError(f"it is left to run until it has written a file that matches {names}")

    def _is_ready(self) -> bool:
        """Until the program has set its handler, the signal would kill it."""
        program, history, number = self._program, self._history, self._order.signal
        patient = program.age_s < HANDLER_PATIENCE_S
        if number is not None:
            processes = program.processes()
            counts = self._order.handlers(processes)
            deaf = history.too_few is not None and counts <= history.too_few
            # A shell with a trap on its exit seems to catch the signal, before it does and after.
            if not patient and history.killed_among is not None:
                deaf &= history.killed_among >= {each.name for each in processes}
            if deaf or not habits.expects(program.pid, number):
                if not patient:
                    raise ValueError(f"the program has no handler for {self._rule.signal}")
                self._waited = True
                return False
            # A wrapper has its trap long before the program that it passes the signal on to.
            forking = program.age_s < FORKING_S and habits.is_shell(program.pid)
            if forking or (patient and not history.listeners <= {name for name, _ in counts}):
                return False
        return not (patient and history.told_in_vain and self._has_no_news())

    def _has_no_news(self) -> bool:
        stamps = self._files.stamps()
        return (
            only_logged(self._at_start, stamps) if self._history.gone else stamps == self._at_start
        )

    def _gone_file(self) -> str:
        """A resume may rename or unpack its file, and what is left is then no checkpoint."""
        stamps, work = self._files.stamps(), self._member.mailbox.work
        if not only_logged(self._at_start, stamps):
            return ""
        match taken(self._at_start, stamps, work):
            case [name] if put_back(name, self._at_start[name], stamps, work):
                pass
            case [name, *_]:
                return os.path.relpath(name, work)
        return self._history.gone

    def _checkpoint(self, telling: Telling, number: int) -> int | None:
        """Gives the rank's exit code, if it ends here."""
        young = self._waited or self._program.age_s < outcomes.YOUNG_S
        answer = telling.carry_out(self._newest_order, self._tracebacks)
        if self._is_adrift():
            return KEEPER_LOST
        if answer.failure:
            return answer.failure
        self._history.gone = self._gone_file()
        outcome = Sequel(self._order, telling, answer, self._history, young)
        step, cause = outcome.settle(self._member.agree(extra=outcome.vote).extra)
        if step in (Next.END, Next.FAIL):
            say(cause)
            self._member.status = replace(self._member.status, ended_when_told=step is Next.END)
            self._member.report(waiting=False)
            return 0 if step is Next.END else self._order.signal_code or 1
        self._last_exit = 0 if cause else self._last_exit if answer.unready else number
        self._member.attend(self._member.agree(), partial(self._copy, cause), self._progress_s)
        if self._is_adrift():
            return KEEPER_LOST
        self._finished = step is Next.WAIT
        # With a mistyped `--file`, what it has just saved is there under another name.
        again = step is Next.AGAIN and not answer.unready
        if step is Next.RESUME or (again and self._files.others_written(telling.at_ns)):
            self._launch(self._rule.resume)
        elif step is Next.AGAIN:
            self._launch(self._program.command)
        return None

    def _newest_order(self) -> int:
        with suppress(OSError, ValueError):
            return self._member.mailbox.read_orders().save
        return 0

    def _copy(self, refusal: str, folder: Path) -> None:
        if refusal:
            raise ValueError(refusal)
        if self._history.saves_when_told:
            (folder / SAVES_WHEN_TOLD).touch()
        (self._files.copy_plainly if self._format == 2 else self._files.copy)(folder)

    def _store_last_exit(self) -> None:
        """A rank's end ends its upload. Yet it may have failed only because we resumed it.

        While its files are as it left them, a job of one server answers further orders with them.
        """
        member, clock = self._member, self._clock
        self._program.kill()
        intact = self._start.spec.servers == 1 and self._files.stamps() == self._at_start
        began_s = asked_s = clock.now_s
        while self._last_exit and clock.now_s < began_s + WRITER_PATIENCE_S:
            orders = member.mailbox.read_orders()
            if orders.acknowledged >= self._last_exit:
                return
            if orders.save and orders.save == member.status.saved:
                asked_s = clock.now_s
                member.report(waiting=True)
            elif not intact or clock.now_s > asked_s + REORDER_S:
                return
            elif (proposal := member.agree()).save:
                member.attend(proposal, partial(self._copy, ""), member.status.saved_progress_s)
            clock.sleep()

    def _is_adrift(self) -> bool:
        """With its folder replaced it would seem to have finished, or would resume from nothing."""
        with suppress(OSError):
            if os.path.samefile(".", self._member.mailbox.work):
                return False
        self._program.kill()
        say("its working folder is gone, so it goes back to its last checkpoint")
        return True


def checked_rule(spec: JobSpec) -> ExitCheckpoint:
    """The spec's `on_exit`, or `ValueError` if it cannot be followed."""
    rule = spec.on_exit
    if rule is None or not (rule.signal or rule.stop_file):
        raise ValueError("checkpoint = exit needs on_exit with a signal or a stop file")
    if spec.pause == "step":
        raise ValueError("an unmodified program has no steps to pause between: use freeze or never")
    for name in (*rule.files, rule.stop_file or "."):
        if PurePath(name).is_absolute() or ".." in PurePath(name).parts:
            raise ValueError(f"{name!r} is outside the job's working folder")
    return rule
