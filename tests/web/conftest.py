import shutil

import pytest

from tests.api.fakes import FakeCluster

CHROMIUM_FLAGS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


@pytest.fixture
def cluster(tmp_path):
    served = FakeCluster(tmp_path)
    yield served
    served.close()


@pytest.fixture
def page():
    """A tab in real Chromium. A script error, an alert or a breach of the policy fails the test."""
    from playwright.sync_api import sync_playwright

    chromium = shutil.which("chromium") or pytest.fail("this test needs chromium on PATH")
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium, args=CHROMIUM_FLAGS)
        size = {"width": 1280, "height": 800}
        tab = browser.new_page(ignore_https_errors=True, viewport=size)
        faults = []
        tab.on("pageerror", faults.append)
        tab.on("dialog", lambda dialog: (faults.append(dialog.message), dialog.dismiss()))
        tab.on("console", lambda line: "Policy" in line.text and faults.append(line.text))
        yield tab
        browser.close()
    assert faults == []
