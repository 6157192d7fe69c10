"""`wattlease enrolment`: the operator's side of enrolling nodes."""

from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli import options, paging
from wattlease.cli.connection import ConfigOption, connect, read_profile
from wattlease.cli.setup import explaining_errors
from wattlease.cli.terminal import Format, FormatOption, fail, show, table
from wattlease.cli.wording import moment
from wattlease.config import quantities

if TYPE_CHECKING:
    from wattlease.model.access import EnrolmentView

app = typer.Typer(help="Make one-time tokens with which nodes enrol.", no_args_is_help=True)

_HEADINGS = ("ID", "STATE", "EXPIRES", "BY", "ENROLLED", "WAITING")


@app.command()
def create(
    names: Annotated[list[str], typer.Argument(help="Servers, relays or stores: names or ranges.")],
    expires: Annotated[str, typer.Option(help="How long it is good for.")] = "24h",
    each: Annotated[
        bool, typer.Option("--each", help="A token for each node, as lines of NAME TOKEN.")
    ] = False,
    config: ConfigOption = None,
) -> None:
    """Print a token that works once for each of these nodes."""
    from wattlease.model.access import MAX_ENROLMENT_S
    from wattlease.model.hosts import expand
    from wattlease.security.enrolment import new_enrolment_token

    valid_s = options.positive(quantities.seconds, "--expires", expires)
    if valid_s > MAX_ENROLMENT_S:
        fail(f"--expires: a token is good for {MAX_ENROLMENT_S // 3600}h at most")
    with explaining_errors():
        nodes = list(dict.fromkeys(expand(",".join(names))))
    with connect(config) as client, explaining_errors():
        authority = Path(read_profile(config).ca_file).read_bytes()
        for group in [[node] for node in nodes] if each else [nodes]:
            token = new_enrolment_token(authority)
            client.create_enrolment(group, token, valid_s=valid_s)
            print(f"{group[0]} {token}" if each else token, flush=True)


@app.command("list")
def list_all(
    count: paging.CountOption = paging.COUNT,
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """List enrolment tokens, newest first, with the nodes that have yet to use them."""
    with connect(config) as client:
        page = paging.collect(client.enrolments, lambda x: x.id, count)
    paging.show_page(page, output, _HEADINGS, _row)


@app.command()
def revoke(
    id: Annotated[str, typer.Argument(help="As `list` shows it.")],
    output: FormatOption = Format.TEXT,
    config: ConfigOption = None,
) -> None:
    """Revoke an enrolment token. Nodes that have used it keep their keys."""
    with connect(config, undecided="It may have been revoked: run this again.") as client:
        show(client.revoke_enrolment(id), output, lambda it: table(_HEADINGS, [_row(it)]))


def _row(it: "EnrolmentView") -> tuple[str, ...]:
    more = ",…" if it.enrolled + len(it.waiting) < it.nodes else ""
    enrolled, waiting = f"{it.enrolled:,} of {it.nodes:,}", ",".join(it.waiting) + more
    return it.id, _state(it), moment(it.expires_at), it.created_by, enrolled, waiting


def _state(it: "EnrolmentView") -> str:
    if it.revoked:
        return "revoked"
    if not it.waiting:
        return "used"
    return "open" if datetime.now(UTC) < it.expires_at else "expired"
