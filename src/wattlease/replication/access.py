"""Who may use the API and who may enrol: the records, the entries, and applying them."""

from collections import Counter
from collections.abc import Collection
from datetime import datetime, timedelta

from msgspec import Struct, field

from wattlease.model.access import ID_DIGITS, Identity, Role, TokenChanges
from wattlease.replication.audit import ENROLLED

REPEAT_GRACE = timedelta(hours=1)
"""For this long past its token's expiry, a node whose answer was lost may still ask again."""

Deed = tuple[str, str]
"""An action and its subject, for the audit record."""


class TokenRecord(Struct, gc=False):
    name: str
    role: Role
    created_at: datetime
    created_by: str
    account: str = ""


class EnrolmentRecord(Struct, gc=False):
    expires_at: datetime
    created_by: str
    claims: dict[str, str] = {}
    """By node: the hash of the secret with which it enrolled, or nothing until it has."""
    revoked: bool = False

    def is_good(self, at: datetime) -> bool:
        return not self.revoked and at < self.expires_at


class AccessEntry(Struct, frozen=True, tag=True):
    pass


class TokenCreated(AccessEntry, frozen=True):
    sha256: str
    identity: Identity


class TokensRevoked(AccessEntry, frozen=True):
    hashes: tuple[str, ...]


class TokensAdopted(AccessEntry, frozen=True):
    changes: TokenChanges
    members: tuple[str, ...]


class EnrolmentOpened(AccessEntry, frozen=True):
    """A later one for the same token only adds names."""

    sha256: str
    names: tuple[str, ...]
    expires_at: datetime
    make_room: bool = False
    """First forget the names of every token that is of no more use."""


class EnrolmentRevoked(AccessEntry, frozen=True):
    sha256: str


class NodeEnrolled(AccessEntry, frozen=True):
    sha256: str
    name: str
    claim: str


AccessChange = (
    TokenCreated | TokensRevoked | TokensAdopted | EnrolmentOpened | EnrolmentRevoked | NodeEnrolled
)


class Access(Struct):
    """All by hash."""

    tokens: dict[str, TokenRecord] = {}
    revoked: dict[str, datetime] = {}
    """Kept for ever, so that no file and no late request can bring one back."""
    enrolments: dict[str, EnrolmentRecord] = {}
    enrolment_names: int = 0
    """How many nodes the enrolment tokens name, in all."""
    first_tokens: dict[str, dict[str, Identity]] | None = field(default_factory=dict)
    """What each controller's file first listed. None once every member has been heard."""
    doubted: list[str] = []
    """After a restore: the tokens that wait until it is known which of them had been revoked."""

    def doubt(self, filed: Collection[str]) -> None:
        """The log has been restored, on a controller whose file lists the tokens in `filed`.

        Nothing witnesses the use of an enrolment token.
        """
        self.doubted = sorted({*self.tokens, *filed})
        for enrolment in self.enrolments.values():
            enrolment.revoked = True

    def named(self, name: str) -> tuple[str, ...]:
        """Usually one. A file can add a token under a name that is in use."""
        return tuple(sha256 for sha256, token in self.tokens.items() if token.name == name)

    def has_seen(self, sha256: str) -> bool:
        return sha256 in self.tokens or sha256 in self.revoked

    def has_operator(self, besides: Collection[str]) -> bool:
        return any(it.role == "operator" and key not in besides for key, it in self.tokens.items())

    def has_heard_most(self, members: Collection[str]) -> bool:
        """Until then, it is too early to say that a token is unknown."""
        heard = self.first_tokens
        return heard is None or 2 * len(heard.keys() & members) > len(members)

    def good_names(self, at: datetime) -> int:
        """How many nodes the enrolment tokens that are still good name, in all."""
        return sum(len(it.claims) for it in self.enrolments.values() if it.is_good(at))

    def news_in(self, file: TokenChanges) -> TokenChanges | None:
        """What adopting a tokens file would change."""
        heard = self.first_tokens is None or file.controller in self.first_tokens
        first = None if heard else file.first
        added = {key: who for key, who in file.added.items() if not self.has_seen(key)}
        revoked = tuple(key for key in file.revoked if key not in self.revoked)
        if first is None and not added and not revoked:
            return None
        return TokenChanges(file.controller, first, added, revoked)

    def apply(self, change: AccessChange, at: datetime, actor: str) -> list[Deed]:
        match change:
            case TokenCreated() if not self.named(change.identity.name):
                return self._add({change.sha256: change.identity}, at, actor)
            case TokensRevoked() if self.has_operator(besides=change.hashes):
                return self._revoke(change.hashes, at)
            case TokensAdopted() if news := self.news_in(change.changes):
                self._doubt_older(news, change.members)
                self._count_first(news, change.members, at, actor)
                return self._revoke(news.revoked, at) + self._add(news.added, at, actor)
            case EnrolmentOpened():
                return self._open(change, at, actor)
            case EnrolmentRevoked():
                return self._revoke_enrolment(change.sha256)
            case NodeEnrolled():
                return self._enrol(change, at)
        return []

    def _doubt_older(self, file: TokenChanges, members: tuple[str, ...]) -> None:
        """Only the restored controller's file is known well enough to tell what is new in it."""
        if self.doubted and members != (file.controller,):
            self.doubted = sorted({*self.doubted, *file.added, *(file.first or ())})

    def _count_first(
        self, file: TokenChanges, members: tuple[str, ...], at: datetime, actor: str
    ) -> None:
        """Adopt what most members' files list, so that one stale file adds and drops nothing."""
        heard = self.first_tokens
        if heard is None or file.first is None:
            return
        heard[file.controller] = file.first
        counts = Counter(token for name in members for token in heard.get(name, {}).items())
        self._add(dict(it for it, count in counts.items() if 2 * count > len(members)), at, actor)
        if heard.keys() >= set(members):
            self.first_tokens = None

    def _add(self, identities: dict[str, Identity], at: datetime, actor: str) -> list[Deed]:
        new = {key: who for key, who in identities.items() if not self.has_seen(key)}
        for key, who in new.items():
            self.tokens[key] = TokenRecord(who.name, who.role, at, actor, who.account)
        return [(f"{who.role} token created", who.name) for who in new.values()]

    def _revoke(self, hashes: tuple[str, ...], at: datetime) -> list[Deed]:
        """The enrolment tokens that one made go with it, or a thief would keep a way in."""
        names = [self.tokens.pop(key).name for key in hashes if key in self.tokens]
        self.revoked = dict.fromkeys(hashes, at) | self.revoked
        deeds = [("token revoked", name) for name in names]
        for sha256, enrolment in self.enrolments.items():
            if enrolment.created_by in names:
                deeds += self._revoke_enrolment(sha256)
        return deeds

    def _open(self, opened: EnrolmentOpened, at: datetime, actor: str) -> list[Deed]:
        self._forget_enrolments(at)
        if opened.make_room:
            self._make_room(at)
        is_new = opened.sha256 not in self.enrolments
        record = EnrolmentRecord(opened.expires_at, actor)
        claims = self.enrolments.setdefault(opened.sha256, record).claims
        added = {name: "" for name in opened.names if name not in claims}
        claims.update(added)
        self.enrolment_names += len(added)
        return [("enrolment token created", opened.sha256[:ID_DIGITS])] if is_new else []

    def _forget_enrolments(self, at: datetime) -> None:
        """Oldest first, and only up to one that is still good, so that this costs little."""
        while oldest := next(iter(self.enrolments), None):
            if at < self.enrolments[oldest].expires_at + REPEAT_GRACE:
                return
            self.enrolment_names -= len(self.enrolments.pop(oldest).claims)

    def _make_room(self, at: datetime) -> None:
        """A revoked token stays until it expires, so that no late request can bring it back."""
        self.enrolments = {key: it for key, it in self.enrolments.items() if at < it.expires_at}
        for enrolment in self.enrolments.values():
            if enrolment.revoked:
                enrolment.claims = {}
        self.enrolment_names = self.good_names(at)

    def _revoke_enrolment(self, sha256: str) -> list[Deed]:
        enrolment = self.enrolments.get(sha256)
        if enrolment is None or enrolment.revoked:
            return []
        enrolment.revoked = True
        return [("enrolment token revoked", sha256[:ID_DIGITS])]

    def _enrol(self, enrolled: NodeEnrolled, at: datetime) -> list[Deed]:
        enrolment = self.enrolments.get(enrolled.sha256)
        if enrolment is None or not enrolment.is_good(at):
            return []
        if enrolment.claims.get(enrolled.name) != "":
            return []
        enrolment.claims[enrolled.name] = enrolled.claim
        return [(ENROLLED, enrolled.name)]
