"""Which events are the site's own trials, for which no contract pays."""

from collections.abc import Sequence

from wattlease.config.contract_file import Contract
from wattlease.model.chronicle import StatedTerms
from wattlease.reports.settlement.owing import covers, is_among

NAMED_IN_A_REFUSAL = 5


def is_trial(event: StatedTerms, contract: Contract) -> bool:
    return is_among(event.id, contract.trials)


def check_senders(events: Sequence[StatedTerms], contract: Contract) -> None:
    """An operator's event may be a trial, or a call that the grid made by telephone.

    To guess would either claim money that is not due or hide a penalty. Raises `ValueError`.
    """
    unclear = [
        f"{event.id} (from {event.other_sender})"
        for event in {each.id: each for each in events}.values()
        if event.other_sender is not None and event.programme is None
        if covers(contract, event) and not is_among(event.id, contract.called)
    ]
    if unclear:
        more = ", and others" if unclear[NAMED_IN_A_REFUSAL:] else ""
        raise ValueError(
            f"no grid token that is still in use sent {', '.join(unclear[:NAMED_IN_A_REFUSAL])}"
            f'{more}: in the contract, list each under called = ["ID"] if the grid asked for it, '
            'or under trials = ["ID"] if it did not'
        )
