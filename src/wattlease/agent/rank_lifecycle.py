"""The job on one server: starting, saving and stopping its rank as the leader asks."""

from msgspec.structs import replace

from wattlease.model.jobs import ShardKey
from wattlease.model.leases import Phase
from wattlease.model.ports import LocalCheckpoint, Rank, Runner, SaveError, Shipper, Transfer
from wattlease.model.tasks import (
    MAX_CAUSE,
    Described,
    Failed,
    LacksRoom,
    Release,
    Reply,
    Save,
    Saved,
    SetTenants,
    Start,
    Stop,
    Stopped,
    TenantsSet,
    WantsSave,
    Written,
)

NOT_HELD = "the job has gone on from this checkpoint"
_RUNNING = Phase.RUNNING
"""Looking an enum's member up costs more than the rest of `phase`."""


class RankLifecycle:
    __slots__ = (
        "_fetch",
        "_newest_save",
        "_runner",
        "_save",
        "_saved",
        "_shipper",
        "_spent_token",
        "_start",
        "_stop",
        "_unanswered",
        "_upload",
        "rank",
        "replies",
    )

    def __init__(self, runner: Runner, shipper: Shipper) -> None:
        self._runner = runner
        self._shipper = shipper
        self._spent_token = 0
        self._start: Start | None = None
        self._fetch: Transfer | None = None
        self._stop: Stop | None = None
        self._newest_save = 0
        self._save: Save | None = None
        self._upload: tuple[Transfer, LocalCheckpoint] | None = None
        self._saved: Saved | None = None
        self._unanswered: Saved | None = None
        """Its shard is stored, and no leader has said yet whether that checkpoint counts."""
        self.rank: Rank | None = runner.scan()
        self.replies: list[Reply] = []

    @property
    def token(self) -> int:
        held = self.rank or self._start
        return held.token if held else 0

    @property
    def least_w(self) -> float:
        """The level that keeps the least speed of the job that is here, or on its way."""
        if self.rank:
            return self.rank.least_w
        return self._start.floor.level_w if self._start else 0.0

    @property
    def running(self) -> bool:
        rank = self.rank
        return rank is not None and not rank.paused and rank.exit_code is None

    @property
    def busy(self) -> bool:
        """Whether something is under way that should be looked at again soon."""
        if self._fetch or self._save or self._stop:
            return True
        return self.rank is not None and self.rank.pausing

    @property
    def phase(self) -> Phase:
        rank = self.rank
        if rank is None:
            if self._start is None:
                return Phase.EMPTY
            return Phase.FETCHING if self._fetch else Phase.READY
        if rank.exit_code is not None:
            return Phase.FAILED if rank.exit_code else Phase.DONE
        if self._save:
            return Phase.SAVING
        if rank.held:
            return Phase.HELD
        # A new leader releases only the ranks that say that they are waiting.
        return Phase.SAVING if rank.awaits_verdict else _RUNNING

    def take_replies(self) -> tuple[Reply, ...]:
        """For one report. Any report or answer may be lost, so each one repeats what is open."""
        replies, rank, saved = tuple(self.replies), self.rank, self._unanswered
        self.replies.clear()
        if saved and rank and rank.token == saved.token and saved not in replies:
            replies = *replies, saved
        if rank is not None and rank.exit_code:
            cause = rank.cause[:MAX_CAUSE]
            return *replies, Failed(rank.token, rank.exit_code, cause, rank.ran, rank.hopeless)
        if rank is None or rank.exit_code is not None:
            return replies
        if rank.wants_save:
            replies = *replies, WantsSave(rank.token)
        if rank.unmovable or self._runner.lacks_room():
            return *replies, LacksRoom(rank.token, rank.unmovable[:MAX_CAUSE])
        return replies

    def poll(self) -> None:
        self.rank = self._runner.scan()
        if self._stop:
            self._go_on_stopping(self._stop)
        if self._fetch and self._fetch.finished:
            if self._start and self._fetch.shard is None:
                cause = self._fetch.error[:MAX_CAUSE]
                self.replies.append(Failed(self._start.token, None, cause, ran=False))
                self._start = None  # The leader asks again, here or elsewhere.
            self._fetch = None
        if self._save:
            self._go_on_saving(self._save)

    def pause(self) -> None:
        if self.rank is None or not self.rank.pausable or not self.running:
            return
        self._runner.pause()
        if self._save:
            self.rank = self._runner.scan()
            self._fail(self._save, "the job was paused")
        self.rank = self._runner.scan()

    def run(self) -> None:
        if self.rank is not None:
            self._runner.resume()
        elif self._start and not self._fetch:
            self._spent_token = self._start.token
            self._runner.launch(self._start)
            self._start = None
        self.rank = self._runner.scan()

    def set_tenants(self, task: SetTenants) -> None:
        if self.rank and self.rank.token == task.token and self._runner.set_tenants(task.tenants):
            self.replies.append(TenantsSet(task.token, task.tenants.revision))

    def start(self, start: Start) -> None:
        if self.token:
            return
        ran = not start.spec.external and self._runner.has_launched(start)
        if ran or start.token <= self._spent_token:
            self.replies.append(Stopped(start.token, 0))
            return
        self._start = start
        self._newest_save, self._saved = 0, None
        if start.shard is not None:
            key = ShardKey(start.job, start.number, start.rank)
            folder = self._runner.restore_folder(start)
            self._fetch = self._shipper.download(key, start.token, start.shard, folder)
        elif start.spec.external:
            self.run()  # It runs already; this only adopts it.

    def save(self, save: Save) -> None:
        if self.rank is None or self.rank.token != save.token:
            self.replies.append(_refusal(save, "the instance is not on this server"))
            return
        if save.number > self._newest_save:
            if save.acknowledged:
                self._acknowledge(save.acknowledged)
            self._drop_upload()
            self._newest_save, self._save, self._unanswered = save.number, save, None
        if self._save and self._save.number == save.number:
            self._order(save)
        elif self._saved and self._saved.number == save.number:
            stands = self._saved.shard is None or self._holds(save)
            self.replies.append(self._saved if stands else _refusal(save, NOT_HELD))
        else:
            self.replies.append(_refusal(save, "the attempt is over"))

    def release(self, release: Release) -> None:
        if self.rank is None or self.rank.token != release.token:
            return
        self._acknowledge(release.acknowledged)
        # Only a later attempt outranks this, since that one may be holding the job for a move.
        if release.number >= max(self._newest_save, self.rank.held):
            self._drop_upload()
            self._newest_save, self._save, self._unanswered = release.number, None, None
            self._runner.release()

    def stop(self, stop: Stop) -> None:
        self._spent_token = max(self._spent_token, stop.token)
        if self._start and self._start.token <= stop.token:
            if self._fetch:
                self._fetch.cancel()
            self._start = self._fetch = None
        if self.token == stop.token:
            self._acknowledge(stop.acknowledged)
        self._stop = stop

    def describe(self, token: int) -> None:
        if not (held := self.rank or self._start) or held.token != token:
            return
        reply, start = (
            Described(token, held.job, held.rank),
            self._start or self._runner.launched_by(),
        )
        if start and start.token == token:
            told = start.job_id, start.spec, start.owner
            began = start.done, start.number, start.rehearsal
            reply = Described(token, held.job, held.rank, *told, *began)
        self.replies.append(reply)

    def begin_history(self) -> None:
        """The log was restored. Its tokens need not be above those of the history it replaced."""
        self._spent_token = 0
        self.replies.clear()

    def _acknowledge(self, number: int) -> None:
        if self._saved and self._saved.number == number:
            self._runner.acknowledge(number)
        else:
            self._runner.catch_up(number)

    def _go_on_stopping(self, stop: Stop) -> None:
        if self.rank is not None and self.rank.token <= stop.token:
            self._drop_upload()
            self._save = None
            if stop.grace_s and self._runner.wind_down(stop.grace_s):
                return
            self._runner.stop(stop.why)
            self.rank = self._runner.scan()
        if self.rank is None or self.rank.token > stop.token:
            self.replies.append(Stopped(stop.token, stop.challenge))
            self._stop = None

    def _order(self, save: Save) -> None:
        try:
            self._require_running()
            self._runner.save(save.number, save.hold)
        except SaveError as error:
            self._fail(save, str(error))

    def _go_on_saving(self, save: Save) -> None:
        try:
            rank = self._require_running()
            if self._upload is None:
                self._begin_upload(save, rank)
            elif self._upload[0].finished:
                self._end_save(self._uploaded(save, *self._upload))
                # A held rank shows by its phase that it waits, and only the ramp may let it go.
                self._unanswered = None if save.hold else self._saved
        except SaveError as error:
            self._fail(save, str(error))

    def _require_running(self) -> Rank:
        if self.rank is None or not self.running:
            raise SaveError("the job is paused, or has ended")
        return self.rank

    def _begin_upload(self, save: Save, rank: Rank) -> None:
        if snapshot := self._runner.snapshot(save.number):
            key, folder = ShardKey(rank.job, save.number, rank.rank), snapshot.folder
            transfer = self._shipper.upload(key, save.token, folder, save.stores)
            self._upload = transfer, snapshot
            if not save.hold:
                self.replies.append(Written(save.token, save.number))

    def _uploaded(self, save: Save, transfer: Transfer, local: LocalCheckpoint) -> Saved:
        if transfer.shard is None:
            raise SaveError(transfer.error)
        if not self._holds(save):
            raise SaveError(NOT_HELD)
        saved = Saved(save.token, save.number, transfer.shard, transfer.boots, local.progress_s)
        return replace(saved, resumed=local.resumed)

    def _holds(self, save: Save) -> bool:
        """The leader stops a job on the answer to a hold, so any work since then would be lost."""
        return not save.hold or (self.rank is not None and self.rank.held == save.number)

    def _fail(self, save: Save, cause: str) -> None:
        """A job that is held for a move has idled, so only the leader's ramp may bring it back."""
        self._end_save(_refusal(save, cause))
        if self.rank is not None and not (save.hold and self.running):
            self._runner.release()

    def _end_save(self, saved: Saved) -> None:
        if rank := self._runner.scan():  # The last look was before the rank's answer.
            saved = replace(saved, rehearsal=rank.rehearsal, went_back=rank.went_back[:MAX_CAUSE])
        self._saved, self._save = saved, None
        self.replies.append(saved)
        self._drop_upload()

    def _drop_upload(self) -> None:
        if self._upload and not self._upload[0].finished:
            self._upload[0].cancel()
        self._upload = None


def _refusal(save: Save, cause: str) -> Saved:
    return Saved(save.token, save.number, None, (), 0.0, cause[:MAX_CAUSE])
