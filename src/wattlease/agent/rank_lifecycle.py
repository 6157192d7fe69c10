"""The job on one server: starting, saving and stopping its rank as the leader asks."""

from wattlease.model.jobs import ShardKey
from wattlease.model.leases import Phase
from wattlease.model.ports import Rank, Runner, Shipper, Transfer
from wattlease.model.tasks import Release, Reply, Save, Saved, Start, Stop, Stopped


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
        self._upload: tuple[Transfer, float] | None = None
        self._saved: Saved | None = None
        self.rank: Rank | None = runner.scan()
        self.replies: list[Reply] = []

    @property
    def token(self) -> int:
        held = self.rank or self._start
        return held.token if held else 0

    @property
    def running(self) -> bool:
        rank = self.rank
        return rank is not None and not rank.paused and rank.exit_code is None

    @property
    def busy(self) -> bool:
        """Whether something is under way that should be looked at again soon."""
        pausing = self.rank is not None and self.rank.pausing
        return pausing or bool(self._fetch or self._save or self._stop)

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
        return Phase.HELD if rank.held else Phase.RUNNING

    def poll(self) -> None:
        self.rank = self._runner.scan()
        if self._stop:
            self._go_on_stopping(self._stop)
        if self._fetch and self._fetch.finished:
            if self._fetch.shard is None:
                self._start = None  # The leader sees an empty server and asks again.
            self._fetch = None
        if self._save:
            self._go_on_saving(self._save)

    def pause(self) -> None:
        if self.rank is None or not self.rank.pausable or not self.running:
            return
        self._runner.pause()
        if self._save:
            self._end_save(self._save)
        self.rank = self._runner.scan()

    def run(self) -> None:
        if self.rank is not None:
            self._runner.resume()
        elif self._start and not self._fetch:
            self._spent_token = self._start.token
            self._runner.launch(self._start)
            self._start = None
        self.rank = self._runner.scan()

    def start(self, start: Start) -> None:
        if self.token:
            return
        if start.token <= self._spent_token:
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
            return
        if self._saved and self._saved.number == save.number:
            self.replies.append(self._saved)
        if save.number <= self._newest_save:
            return
        self._drop_upload()
        self._newest_save, self._save = save.number, save
        if self.running:
            self._runner.save(save.number, save.hold)
        else:
            self._end_save(save)

    def release(self, release: Release) -> None:
        if self.rank is None or self.rank.token != release.token:
            return
        self._acknowledge(release.acknowledged)
        # Only a later attempt outranks this, since that one may be holding the job for a move.
        if release.number >= max(self._newest_save, self.rank.held):
            self._drop_upload()
            self._newest_save, self._save = release.number, None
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

    def _acknowledge(self, number: int) -> None:
        if self._saved and self._saved.number == number:
            self._runner.acknowledge(number)

    def _go_on_stopping(self, stop: Stop) -> None:
        if self.rank is not None and self.rank.token <= stop.token:
            self._drop_upload()
            self._save = None
            self._runner.stop(stop.why)
            self.rank = self._runner.scan()
        if self.rank is None or self.rank.token > stop.token:
            self.replies.append(Stopped(stop.token, stop.challenge))
            self._stop = None

    def _go_on_saving(self, save: Save) -> None:
        rank = self.rank
        if rank is None or not self.running:
            self._end_save(save)
        elif self._upload is None:
            if snapshot := self._runner.snapshot(save.number):
                key = ShardKey(rank.job, save.number, rank.rank)
                transfer = self._shipper.upload(key, save.token, snapshot.folder, save.stores)
                self._upload = transfer, snapshot.progress_s
        elif self._upload[0].finished:
            transfer, progress_s = self._upload
            saved = Saved(save.token, save.number, transfer.shard, transfer.boots, progress_s)
            self._end_save(save, saved)

    def _end_save(self, save: Save, saved: Saved | None = None) -> None:
        self._saved = saved or Saved(save.token, save.number, None, (), 0.0)
        self.replies.append(self._saved)
        self._drop_upload()
        self._save = None
        if self._saved.shard is None and self.rank is not None:
            self._runner.release()

    def _drop_upload(self) -> None:
        if self._upload and not self._upload[0].finished:
            self._upload[0].cancel()
        self._upload = None
