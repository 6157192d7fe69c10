"""Orders to a helper process."""

import asyncio
from pathlib import Path

import pytest
import uvloop
from msgspec import Struct

from wattlease_lab.driver.pipe import ClusterError, Helper


class Say(Struct):
    text: str


@pytest.fixture
def start(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=":")
    return lambda on_notice: Helper.start("echo", tmp_path / "echo.log", on_notice)


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run])
def test_orders_larger_than_the_pipe_cross_their_replies_and_stay_in_turn(start, run):
    texts, notices = [letter * 1_000_000 for letter in "abc"] + ["d"], []

    async def main():
        helper = await start(notices.append)
        replies = await asyncio.gather(*(helper.ask(Say(text), str) for text in texts))
        await helper.close()
        return replies

    assert run(main()) == texts
    assert [int(notice) for notice in notices] == [len(text) for text in texts]


def test_a_helper_that_dies_gives_its_last_words(start):
    async def main():
        helper = await start(print)
        with pytest.raises(ClusterError, match="told to die"):
            await asyncio.gather(helper.ask(Say("die"), str), helper.close())

    asyncio.run(main())
