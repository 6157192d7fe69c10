"""Checkpoints for an unmodified program. Only its owner's check says "saved" or "done".

This supervisor runs as the job's user and among the job's processes. So it is frozen with them,
and a link in the working folder leads nowhere that the job could not go itself.
"""

import encodings.idna  # noqa: F401  (sockets load it late, when the job's user may not read it)
import os
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path, PurePath

from wattlease.job.attendance import GangMember, SaveRefusedError
from wattlease.job.mailbox import say
from wattlease.job.stuck_saves import STUCK_VARIABLE
from wattlease.model.jobs import REHEARSAL_S, ExitCheckpoint, JobSpec, signal_named
from wattlease.model.tasks import Start
from wattlease.runner.bystanders import Bystanders
from wattlease.runner.check import DONE, NONE, Check, CheckResult, objection
from wattlease.runner.done_ranks import DoneRanks, read_as_done
from wattlease.runner.dump_copier import DumpCopier, UnfitCopyError
from wattlease.runner.folders import CANNOT_START, CHECK_FAILED, KEEPER_LOST
from wattlease.runner.handlers import HandlerWatch
from wattlease.runner.kept_files import KeptFiles
from wattlease.runner.memory import CHECK_VARIABLE
from wattlease.runner.own_dumps import DumpWatch
from wattlease.runner.rehearsal import Notes, Verdict
from wattlease.runner.room import declared_bytes
from wattlease.runner.telling import DEADLINE_S, LOOK_S, Telling, remove_stop_file
from wattlease.runner.unmodified import AwakeClock, ProcessTree, is_shell
from wattlease.runner.work_path import why_tied

HERE = Path()
"""The working folder, even if its path has come to mean another."""
STARTING_S = REHEARSAL_S / 2
"""A program that is this young may have no handler yet, and no new work to save."""
MOMENT_PATIENCE_S = 2 * REHEARSAL_S
"""How long a rehearsal waits for a moment between two dumps. Then the last dump is copied."""
FORKING_S = 0.3
"""A script that is this young may be about to start its program."""
REORDER_S = 8.0
"""A failed save is ordered again after 3 s, or by a new leader about 5 s after the old one died."""
BRIEF_S = 3.0
"""A program that lacks its handler for no longer than this would hear the leader's next order."""
DEAF, REFUSED = 1, 2
"""What a rank has against an order: its signal would not be heard, or it cannot save at all."""


class ExitMode:
    """Every rank of a gang takes the same path through the calls that are meetings."""

    def __init__(self, start: Start, environment: dict[str, str]) -> None:
        self._start, self._environment = start, environment
        self._rule = rule = checked_rule(start.spec)
        self._signal = signal_named(rule.signal) if rule.signal else None
        # Keepers' saves raise only at the same point on every rank, so none is ever stuck.
        as_keeper = {"LOCAL_RANK": "0", "LOCAL_WORLD_SIZE": "1", STUCK_VARIABLE: "inf"}
        self._member = GangMember(environment | as_keeper, 0.0)
        self._files = KeptFiles(rule, Path.cwd(), self._member.links)
        self._clock = AwakeClock(self._member.mailbox.read_share)
        check = Check(rule.check, environment | {CHECK_VARIABLE: "1"}, self._clock)
        self._read = read_as_done if start.done else check.read
        self._copier = DumpCopier(self._files, self._read, self._member, start, self._clock)
        self._program = ProcessTree((), environment, self._clock)
        self._floor = NONE
        """The progress of the newest checkpoint that this rank was given, or has handed over."""
        self._launched_at = NONE
        """The progress from which the program was last started."""
        self._left: CheckResult | None = None
        """What the check said once the program had ended by itself."""
        self._listeners: set[str] = set()
        """Those that had handlers when an order last brought progress."""
        self._too_few: set[str] | None = None
        """Those that had handlers, if the last order came too soon to show anything."""
        notes = Notes.take_from(HERE)
        self._verdict = Verdict(self._member, start.rehearsal, notes.lapse_s)
        self._handlers = HandlerWatch(
            self._signal, self._clock, start.rehearsal == "passed", notes.savers
        )
        self._bystanders = Bystanders(self._member, start.spec.servers == 1, self._clock)
        self._heard_s = 0.0
        self._has_listened = False
        """This run of the program has been seen with its handler, once it was past its start."""
        self._tie = why_tied(HERE)
        """Why it would save under another name in any working folder but its first."""
        self._done = DoneRanks(start, self._member, self._clock, self._has_finished)
        self._last_exit = 0
        """The order at which the program was last stopped, if its files were handed over."""
        self._saved_after_s = 0.0
        """How long the program had run when an order last brought progress."""
        self._dumps = self._watch_dumps()
        self._ordered = (0, 0.0)
        """The last order that looked for a moment between dumps, and when it began to."""

    def run(self) -> int:
        """Run the program, and again after each checkpoint, until it really ends."""
        if refusal := self._begin():
            return refusal
        while not (code := self._poll()) or self._done.holds_up_a_failure():
            self._watch(running=code is None)
            proposal = self._member.agree(extra=code != 0)
            if not proposal.extra:
                if (code := self._conclude()) == 0:
                    return 0
                if code is not None:
                    break
            elif not proposal.save:
                self._clock.sleep()
            elif failure := self._lost_folder() or self._answer(proposal.save):
                return failure
        if code != KEEPER_LOST:
            self._store_last_exit()
        return code

    @property
    def _tells(self) -> bool:
        return self._rule.can_be_told and self._verdict.outcome != "failed"

    @property
    def _confers(self) -> bool:
        """No rank is of 0.5.0, which would not follow the others to a newer meeting."""
        return self._member.confers or self._start.spec.servers == 1

    def _watch(self, running: bool) -> None:
        """Follow the program between orders, and let the leader know what it must act on."""
        status, verdict = self._member.status, self._verdict
        if not (running and self._tells):
            status = replace(status, unmovable="")
        else:
            if verdict.outcome == "due" or verdict.lapse_s:
                self._dumps.look(verdict.lapse_s * (verdict.outcome != "due"))
            if self._handlers.is_due():
                status = replace(status, unmovable=self._why_unmovable())
        wants_save = self._done.meet(self._left is not None and self._left.progress == DONE)
        if (status := replace(status, wants_save=wants_save)) != self._member.status:
            self._member.status = status
            self._member.report(waiting=False)

    def _why_unmovable(self) -> str:
        if self._tie:
            return self._tie
        why = self._handlers.objection(self._program)
        self._has_listened |= not (why or self._is_starting())
        if not why:
            self._heard_s = self._clock.now_s
            return "its own dumps have paused, so it is rehearsed again" * self._has_lapsed()
        # The leader answers with an order to save, which must not meet each load at its end.
        loading = self._verdict.outcome == "passed" and not self._has_listened
        brief = self._clock.now_s < self._heard_s + self._start.spec.pause_s + BRIEF_S
        return "" if loading or brief or self._is_starting() else why

    def _has_lapsed(self) -> bool:
        """Whether the dumps have ceased that may have passed for saves at its rehearsal."""
        verdict, dumps = self._verdict, self._dumps
        loading = self._is_starting() and not dumps.rhythm.dumps_s
        in_doubt = verdict.outcome == "passed" and self._launched_at > NONE and self._confers
        return in_doubt and 0 < verdict.lapse_s < dumps.quiet_s and not loading

    def _poll(self) -> int | None:
        """The exit code of a program that was not told. If its check prints done, that is 0."""
        if (code := self._program.poll()) is None or not self._rule.check:
            return code
        if self._left is None:
            self._left = self._read_what_is_left()
            if self._rule.independent and code == 0 and self._has_advanced(self._left):
                self._program.kill()
                self._go_on(self._left, gang_has_state=True)
                return None
        return 0 if self._left.progress == DONE else code

    def _has_finished(self) -> bool | None:
        """None while the program runs. It changes nothing, so it may be asked inside a meeting."""
        return None if self._program.poll() is None else self._read(HERE).progress == DONE

    def _read_what_is_left(self) -> CheckResult:
        """The program has ended, so a check whose storage is away is worth waiting for."""
        until_s = self._clock.now_s + DEADLINE_S
        while not (reading := self._read(HERE)).ran and self._clock.now_s < until_s:
            self._clock.sleep(LOOK_S)
        return reading

    def _has_advanced(self, reading: CheckResult) -> bool:
        return reading.is_number and reading.progress > self._launched_at

    def _conclude(self) -> int | None:
        """Every rank has exited with 0, as one also does that somebody else has told to save."""
        member, rule, reading = self._member, self._rule, self._left
        if reading is None:  # It has no check.
            return 0
        if reading.progress != DONE:
            self._program.kill()
            if lost := self._lost_folder():
                return lost
            reading = self._read_what_is_left()
        finished = reading.progress == DONE
        if member.on_any_rank(finished) and not rule.independent:
            return 0  # Ranks that work in step finish together, and often only one has the result.
        doubt = self._copier.stateless.doubt_of_exit(reading, 0)
        if cause := objection(reading, self._floor, rule.independent, member) or doubt.why:
            say(f"it exited with 0, but {cause}")
            return CHECK_FAILED
        if not member.on_any_rank(not finished):
            return 0
        if member.on_any_rank(self._has_advanced(reading)):
            say(f"it exited with 0, and its check {reading}, so the job goes on")
            self._go_on(reading, gang_has_state=True)
            return None
        # It may have finished with a check that cannot say so, and must then not be run again.
        return (
            0
            if finished
            else self._fail_for_good(f"it exited with 0, but its check {reading}, and not done")
        )

    def _fail_for_good(self, cause: str) -> int:
        self._member.status = replace(self._member.status, hopeless=True)
        self._member.report(waiting=False)
        say(cause)
        return CHECK_FAILED

    def _begin(self) -> int:
        restored = self._start.shard is not None or self._start.done
        if not self._rule.check:
            self._launch(self._rule.resume if restored else self._start.spec.command)
            return 0
        reading = self._read(HERE)
        if not reading.ran or (restored and reading.fault):
            say(f"its check {reading}")
            return CHECK_FAILED if reading.ran else CANNOT_START
        if restored:
            self._floor, self._done.logged = reading.progress, reading.progress == DONE
            self._go_on(reading, gang_has_state=True)
        elif reading.progress > NONE:
            return self._fail_for_good(
                f"its check {reading} in an empty folder, so it does not look at the job's files"
            )
        else:
            self._launch(self._start.spec.command)
        return 0

    def _go_on(self, reading: CheckResult, gang_has_state: bool) -> None:
        self._launched_at = reading.progress
        if reading.progress == DONE:
            self._launch(())
        elif reading.is_number or (gang_has_state and not self._rule.independent):
            self._launch(self._rule.resume)
        else:
            self._launch(self._start.spec.command)

    def _launch(self, command: tuple[str, ...]) -> None:
        remove_stop_file(self._rule)
        self._program = ProcessTree(command, self._environment, self._clock)
        self._left = None if command else CheckResult(DONE)
        self._dumps, self._has_listened = self._watch_dumps(), False

    def _watch_dumps(self) -> DumpWatch:
        read = partial(self._read, HERE)
        return DumpWatch(self._files, read, self._clock, self._launched_at, self._saved_after_s)

    def _answer(self, number: int) -> int:
        """Gives the rank's exit code, if it fails here.

        Whatever can be known to fail is refused first, while no rank has been stopped.
        """
        self._stay_if_tied()
        member, tells, ready = self._member, self._tells, False
        try:
            self._require_savable(number)
            at_work = not self._is_starting() or len(self._dumps.rhythm.dumps_s) > 1
            cause = self._handlers.objection(self._program) if tells and at_work else ""
            cause = cause or "a rank has failed" * self._done.has_failed
            ready, hindrance = not tells or self._is_ready(), DEAF * bool(cause)
        except Exception as error:  # No error of ours may cost the program its life.
            cause, hindrance = str(error) or repr(error), REFUSED
        wish = member.agree(extra=hindrance)
        if wish.extra == DEAF and self._confers and not wish.hold and self._has_new_dump():
            self._hand_over(None)
        elif wish.extra:
            member.fail(number, cause)
        elif member.on_any_rank(not ready):
            self._clock.sleep()
        elif tells and self._is_between_dumps():
            return self._stop_and_save(number)
        elif tells and self._waits_for_a_moment(number):
            self._clock.sleep()
        else:
            self._hand_over(None)
        return 0

    def _stay_if_tied(self) -> None:
        if self._confers and self._member.on_any_rank(bool(self._tie)) and self._tells:
            say(f"{self._tie or 'another rank is tied to its folder'}, so it is never told again")
            self._verdict.note("failed")

    def _has_new_dump(self) -> bool:
        reading = self._read(HERE)
        counts = reading.is_number or self._rule.independent
        return self._member.on_any_rank(counts and reading.progress > self._floor)

    def _is_between_dumps(self) -> bool:
        """An order must bring progress on every rank, so one that is between dumps is enough."""
        member, rhythm = self._member, self._dumps.rhythm
        rehearsing = self._verdict.outcome == "due" and self._program.poll() is None
        dumps, clear = rehearsing and bool(rhythm.dumps_s), self._dumps.is_clear()
        if member.on_any_rank(dumps):
            return member.on_any_rank(dumps and clear)
        return not member.on_any_rank(rehearsing and not clear)

    def _waits_for_a_moment(self, number: int) -> bool:
        now_s = self._clock.now_s
        if self._ordered[0] != number:
            self._ordered = (number, now_s)
        return not self._member.on_any_rank(now_s > self._ordered[1] + MOMENT_PATIENCE_S)

    def _require_savable(self, number: int) -> None:
        if not self._rule.check:
            raise ValueError("it was submitted with no check, so it is never told to save")
        self._member.discard_checkpoints(before=number)
        ended = self._program.poll() is not None and not self._done.has_failed
        if ended and self._read(HERE).progress != DONE:
            raise ValueError("a rank has ended, and its check does not print done")
        # Its state may have grown since it last wrote it. Only its description says how far.
        self._files.check(declared_bytes(self._start.spec) if self._tells else 0)

    def _is_starting(self) -> bool:
        return self._program.age_s < STARTING_S + self._start.spec.pause_s

    def _is_ready(self) -> bool:
        """False while a program that is starting has yet to set its handler."""
        program, starting = self._program, self._is_starting()
        if program.poll() is not None:
            return True
        folder = Path(self._rule.stop_file or ".").parent
        if not os.access(folder, os.W_OK | os.X_OK):
            raise ValueError(f"the stop file cannot be made in {str(folder)!r}")
        if not starting:
            return True
        if self._handlers.objection(program, starting):
            return False
        listeners = program.listeners(self._signal)
        if self._too_few is not None and listeners <= self._too_few:
            return False
        # A wrapper has its trap long before the program that it passes the signal on to.
        forking = self._signal and program.age_s < FORKING_S and is_shell(program.pid)
        return not forking and self._listeners <= listeners

    def _stop_and_save(self, number: int) -> int:
        member, rule = self._member, self._rule
        starting = member.on_any_rank(self._is_starting())
        trial = self._verdict.next_trial * self._has_lapsed()
        lapsed = member.agree(extra=trial).extra if self._confers else 0
        files_before = self._dumps.stamps() if lapsed else None
        if (telling := self._tell(number)) is None:
            return 0
        told_at_s = self._program.age_s
        if not telling.await_first():
            self._outlast(telling)
        stop_s = self._program.age_s - told_at_s
        telling.await_all()
        if lost := self._lost_folder():
            return lost
        reading = self._read_what_is_left()
        if (code := self._end_together(telling, reading)) is not None:
            return code
        own_code = 0 if telling.cut_short else self._program.poll() or 0
        doubt = self._copier.stateless.doubt_of_exit(reading, own_code)
        if cause := objection(reading, self._floor, rule.independent, member) or doubt.why:
            if doubt.lasting:
                self._verdict.note("failed")
                member.report(waiting=False)
            say(f"it was told to save and exited with {self._program.poll()}, but {cause}")
            return CHECK_FAILED  # The other ranks wait at the next meeting, until they are stopped.
        if not member.on_any_rank(reading.progress != DONE):
            self._launch(())
            return 0
        if telling.brought_progress(reading):
            self._note_progress(telling, self._dumps.rhythm.lapse_s(told_at_s, stop_s), lapsed)
        else:
            # One that is evaluating, or has just loaded, obeys by writing the same number again.
            if lapsed and member.on_any_rank(self._dumps.stamps() != files_before):
                self._verdict.lapse_s, lapsed = 0.0, 0
            self._note_nothing_new(telling, reading, starting, lapsed)
        has_state = member.on_any_rank(reading.is_number)
        self._hand_over(reading)
        self._last_exit = member.status.saved if member.status.saved >= number else 0
        if lost := self._lost_folder():
            return lost
        self._go_on(reading, has_state)
        return 0

    def _tell(self, number: int) -> Telling | None:
        """None if the order is refused after all, since the check can take minutes."""
        member, program, read = self._member, self._program, partial(self._read, HERE)
        telling = Telling(
            self._rule,
            self._start.spec.pause_s,
            program,
            self._handlers,
            member,
            read,
            self._floor,
            self._clock,
            self._bystanders,
        )
        member.status = replace(member.status, went_back="")
        self._copier.prepare_for_order()
        ending = self._is_ending(telling.before)
        if ending or (telling.running and telling.before == DONE):
            cause = "its check prints done, so it is left to end" * (telling.before == DONE)
        elif not telling.found.ran:
            cause = f"its check {telling.found}"
        else:
            cause = self._handlers.objection(program)
        if not member.on_any_rank(bool(cause)) and member.on_any_rank(telling.running):
            cause = telling.tell()
            if not cause or self._start.spec.servers > 1:  # Other ranks may have been told by now.
                return telling
            remove_stop_file(self._rule)
        member.fail(number, cause)
        return None

    def _is_ending(self, progress: float) -> bool:
        """Whether rank 0 of a gang in step has finished. No other rank can go on without it."""
        in_step = self._member.confers and not self._rule.independent
        return in_step and self._member.on_any_rank(progress == DONE and self._start.rank == 0)

    def _end_together(self, telling: Telling, reading: CheckResult) -> int | None:
        """For a gang in step of which a part has finished as it was told. None if it is resumed.

        A rank whose number has grown has obeyed, and may have work left. Rank 0 may do that alone.
        """
        member, unfinished = self._member, reading.progress != DONE
        if self._rule.independent or not member.confers:
            return None
        obeyed = member.on_any_rank(reading.is_number and reading.progress > telling.before)
        code, ending = self._program.poll(), self._is_ending(reading.progress)
        if not ending and (obeyed or not member.on_any_rank(telling.running and not unfinished)):
            return None
        if unfinished and (code or obeyed or not ending):
            say(f"another rank is done, but this one exited with {code}, and its check {reading}")
            return code or CHECK_FAILED
        self._launch(())
        return 0

    def _note_progress(self, telling: Telling, lapse_s: int, lapsed: int) -> None:
        self._listeners, self._too_few = telling.listeners, None
        self._saved_after_s = self._program.age_s
        self._handlers.note_progress()
        self._verdict.after_progress(lapse_s, lapsed)

    def _note_nothing_new(
        self, telling: Telling, reading: CheckResult, starting: bool, lapsed: int
    ) -> None:
        """Whether the job is to be told again. It has ended by now, so this saves no work."""
        if telling.running and reading.progress <= telling.before:
            loss = (
                f"it was told to save and exited with {self._program.poll()}, but its check "
                f"{reading} as it did before, so any work since then is done again"
            )
            say(loss)
            self._member.status = replace(self._member.status, went_back=loss)
        if telling.cut_short:
            self._verdict.give_up()
        else:
            self._verdict.after_nothing_new(starting, lapsed)
        if self._verdict.outcome == "due":
            self._too_few = telling.listeners

    def _outlast(self, telling: Telling) -> None:
        """It has not heard the order, and runs on. Should it still obey, the check decides."""
        self._verdict.give_up()
        while not telling.has_any_ended():
            self._hand_over(None)
            self._clock.sleep()
        telling.renew_deadline()

    def _hand_over(self, stopped_at: CheckResult | None) -> None:
        """Answer the orders that stand. With no reading, the program runs on meanwhile."""
        if (proposal := self._member.agree()).save:
            self._member.attend(proposal, partial(self._copy, stopped_at), self._copier.work_s)
            self._done.handed_in = self._member.status.saved * (self._floor == DONE)

    def _copy(self, stopped_at: CheckResult | None, folder: Path) -> None:
        verdict, wish = self._verdict, self._member.agree()
        if wish.hold and not (stopped_at and verdict.allows_a_move):
            raise SaveRefusedError("no order to save has brought new progress, so it cannot move")
        try:
            reading = self._copier.copy(folder, self._floor, stopped_at)
        except UnfitCopyError:
            if stopped_at:
                verdict.after_copy(fit=False)
            raise
        self._tie = self._tie or why_tied(folder)
        self._stay_if_tied()
        if wish.hold and not self._tells:
            raise SaveRefusedError(self._tie)
        Notes(verdict.lapse_s, self._handlers.savers_to_note).leave_in(folder)
        verdict.after_copy(fit=True)
        self._floor = reading.progress

    def _store_last_exit(self) -> None:
        """A rank's end ends its upload. Yet it may have failed only because we resumed it.

        While its files pass the check, a job of one server answers further orders with them.
        """
        member, clock = self._member, self._clock
        self._program.kill()
        began_s = asked_s = clock.now_s
        while self._last_exit and clock.now_s < began_s + DEADLINE_S:
            orders = member.mailbox.read_orders()
            if orders.acknowledged >= self._last_exit:
                return
            if orders.save and orders.save == member.status.saved:
                asked_s = clock.now_s
                member.report(waiting=True)
            elif self._start.spec.servers > 1 or clock.now_s > asked_s + REORDER_S:
                return
            elif member.agree().save:
                self._hand_over(self._read(HERE))
            clock.sleep()

    def _lost_folder(self) -> int:
        """With its folder replaced it would resume from nothing."""
        with suppress(OSError):
            if os.path.samefile(".", self._member.mailbox.work):
                return 0
        self._program.kill()
        say("its working folder is gone, so it goes back to its last checkpoint")
        return KEEPER_LOST


def checked_rule(spec: JobSpec) -> ExitCheckpoint:
    """The spec's `on_exit`, or `ValueError` if it cannot be followed."""
    rule = spec.on_exit
    if rule is None:
        raise ValueError("checkpoint = exit needs on_exit")
    if spec.pause == "step":
        raise ValueError("an unmodified program has no steps to pause between: use freeze or never")
    for name in (*rule.files, rule.stop_file or "."):
        if PurePath(name).is_absolute() or ".." in PurePath(name).parts:
            raise ValueError(f"{name!r} is outside the job's working folder")
    return rule
