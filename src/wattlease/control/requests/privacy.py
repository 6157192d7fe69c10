"""What each role may not see. Every answer passes through here."""

from msgspec.structs import replace

from wattlease.model import views
from wattlease.model.api import Role
from wattlease.model.jobs import JobSpec

HIDDEN = "(hidden)"
SHORTEST_SECRET = 8
"""A shorter value, such as `1`, is in a command by chance."""


def visible(view: object, role: Role) -> object:
    """The grid has no route to a job, so only traces could show it one."""
    match view:
        case _ if role == "operator":
            return view
        case views.Page():
            return replace(view, items=[visible(item, role) for item in view.items])
        case views.JobView() if view.spec.env:
            return replace(view, spec=_without_env_values(view.spec))
        case views.Trace() if role == "grid":
            return replace(view, costs=[])
    return view


def _without_env_values(spec: JobSpec) -> JobSpec:
    secrets = {value for value in spec.env.values() if len(value) >= SHORTEST_SECRET}
    on_exit = spec.on_exit and replace(spec.on_exit, resume=_without(secrets, spec.on_exit.resume))
    env = dict.fromkeys(spec.env, HIDDEN)
    return replace(spec, env=env, command=_without(secrets, spec.command), on_exit=on_exit)


def _without(secrets: set[str], command: tuple[str, ...]) -> tuple[str, ...]:
    return tuple(
        HIDDEN if word in secrets or word.partition("=")[2] in secrets else word for word in command
    )
