"""The manual names nothing that is not there."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
JOURNAL = ROOT / "journal"
PAGES = [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), JOURNAL / "README.md"]


def anchors(page):
    headings = re.findall(r"(?m)^#+ (.*)", page.read_text("utf-8"))
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def leads_somewhere(link, page):
    name, _, anchor = link.partition("#")
    target = page.parent / name if name else page
    return target.exists() and (not anchor or anchor in anchors(target))


@pytest.mark.parametrize("page", sorted(PAGES), ids=lambda page: str(page.relative_to(ROOT)))
def test_every_link_leads_somewhere(page):
    links = re.findall(r"\]\((?!https?:)([^)]+)\)", page.read_text("utf-8"))
    assert [link for link in links if not leads_somewhere(link, page)] == []


def test_every_test_that_the_manual_names_exists():
    texts = (page.read_text("utf-8") for page in ROOT.glob("docs/*.md"))
    named = {name for text in texts for name in re.findall(r"`(tests/[\w/.]+)`", text)}
    assert named and [name for name in named if not (ROOT / name).exists()] == []


def test_the_journal_lists_every_entry():
    listed = re.findall(r"\]\(([\w-]+\.md)\)", (JOURNAL / "README.md").read_text("utf-8"))
    assert {entry.name for entry in JOURNAL.glob("*.md")} - {"README.md", *listed} == set()
