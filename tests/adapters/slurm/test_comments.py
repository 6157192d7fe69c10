"""A comment as people type it."""

import pytest

from tests.adapters.slurm.fakes import World


def read(comment):
    world = World()
    world.slurm.add(1, "g1", comment=comment)
    world.run()
    [view] = world.cluster.live
    return view.spec.pause, view.spec.weight, "comment_ignored" in world.logged


@pytest.mark.parametrize(
    "comment",
    [
        "wattlease:pause=never,weight=0.5",
        "wattlease: pause = never, weight = 0.5",
        "wattlease:pause=never weight=0.5 for the paper",
        "Wattlease:Pause=Never;weight=50%",
        "project=x,wattlease:pause='never',weight=0.5,",
    ],
)
def test_its_spelling_does_not_matter(comment):
    assert read(comment) == ("never", 0.5, False)


@pytest.mark.parametrize("mistake", ["colour=red", "least_run=2", "workload=x", "urgent", "x=%"])
def test_one_mistake_is_logged_and_undoes_no_other_wish(mistake):
    assert read(f"wattlease:pause=never,{mistake},weight=0.5") == ("never", 0.5, True)
    assert read(f"wattlease:{mistake},weight=0.5") == ("slice", 0.5, True)


@pytest.mark.parametrize("wish", ["pause=nevr", "pause=no", "puase=never", "never"])
def test_a_mistyped_wish_not_to_be_paused_is_still_heard(wish):
    assert read(f"wattlease:{wish}") == ("never", 1, True)


def test_other_words_are_no_wish():
    assert read("never pause=never, not-wattlease:weight=0.5") == ("slice", 1, False)
