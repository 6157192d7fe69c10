"""A server says that a checkpoint would not fit, before one is tried."""

from tests.runner.harness import scan, snapshot


def test_a_rank_lacks_room_for_its_declared_checkpoint_until_a_save_shows_otherwise(yard):
    [modest] = yard.launch_gang(yard.stepper(checkpoint_gb=1e-6))
    (runner := yard.runner("b")).launch(yard.start(yard.stepper(checkpoint_gb=1e6), token=2))
    assert scan(modest) and scan(runner)
    assert (modest.lacks_room(), runner.lacks_room()) == (False, True)
    runner.save(1, hold=True)
    assert snapshot(runner, 1) and not runner.lacks_room()
