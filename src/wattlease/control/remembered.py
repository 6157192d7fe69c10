"""Remembering what a method of a frozen value gave for arrays with the same contents.

Several parts of a round ask the same question, each with its own copy of the same caps. To compare
two arrays' bytes takes a hundredth of the time that working out the answer again would.
"""

from collections.abc import Callable
from functools import wraps
from typing import Any, TypeVar, cast

import numpy as np

from wattlease.control.frozen import freeze

KEPT = 8
"""Answers for each method. A round asks about fewer sets of caps than this."""
Method = TypeVar("Method", bound=Callable[..., Any])


class _Answers(list[tuple[list[object], object]]):
    """Each with its arguments, the most recently used first."""

    def __reduce__(self) -> tuple[type, tuple[()]]:
        """They are not worth sending to another process."""
        return _Answers, ()


def remembered(method: Method) -> Method:
    """The answer is shared, so its arrays are read-only. Arguments must be positional."""
    name = f"_{method.__name__}_answers"

    @wraps(method)
    def recall(owner: object, *arguments: object) -> object:
        key = [x.tobytes() if isinstance(x, np.ndarray) else x for x in arguments]
        answers = vars(owner).get(name) or vars(owner).setdefault(name, _Answers())
        for place, (its_key, answer) in enumerate(answers):
            if its_key == key:
                answers.insert(0, answers.pop(place))
                return answer
        answer = freeze(method(owner, *arguments))
        answers[:] = (key, answer), *answers[: KEPT - 1]
        return answer

    return cast(Method, recall)
