"""Closing a client that other threads share."""

import threading

from tests.adapters.limit_fakes import until
from wattlease.api import ApiError, Client


def test_closing_ends_another_threads_call(cluster):
    cluster.answer(lambda _: None)
    client, errors = Client(cluster.profile("operator"), timeout_s=600), []

    def call():
        try:
            client.cancel_job("j")
        except ApiError as error:
            errors.append(error)

    threading.Thread(target=call, daemon=True).start()
    until(lambda: cluster.asked)
    client.close()
    assert until(lambda: errors)[0].undecided
