"""Whether an `eiTarget` means us, and which part of the site."""

from collections.abc import Iterable
from xml.etree.ElementTree import Element

from wattlease.adapters.openadr.elements import Code, UnsupportedError, kind
from wattlease.adapters.openadr.settings import OpenAdrSettings
from wattlease.model.names import composed
from wattlease.model.site import Site


class Targets:
    """The names by which the grid may address this site."""

    def __init__(self, site: Site, settings: OpenAdrSettings, ven_id: str) -> None:
        self._halls = {composed(hall): hall for hall in site.halls}
        others = {(key, composed(it)) for key, names in settings.targets.items() for it in names}
        halls = {("resourceID", hall) for hall in self._halls}
        self._whole_site = {("resourceID", composed(site.name))}
        self._whole_site |= {(key, name) for key, name in others - halls if key == "resourceID"}
        self._ours = {("venID", composed(ven_id)), *self._whole_site, *halls, *others}

    def include_us(self, criteria: Iterable[Element]) -> bool:
        """Any one criterion is enough, and having none means whoever gets the event."""
        named = _named(criteria)
        return not named or not named.isdisjoint(self._ours)

    def hall(self, criteria: list[Element]) -> str | None:
        """None for the whole site. Raises `UnsupportedError` unless it is that or one hall."""
        named = _named(criteria)
        if not self.include_us(criteria):
            listed = ", ".join(f"{key} {name}" for key, name in sorted(named))
            raise UnsupportedError(f"it is for {listed}, not for this site", Code.TARGET_MISMATCH)
        halls = {name for key, name in named if key == "resourceID"} & self._halls.keys()
        if not halls or named & self._whole_site:
            return None
        if len(halls) == 1:
            return self._halls[halls.pop()]
        if halls == self._halls.keys():
            return None
        raise UnsupportedError(f"it does not say how {' and '.join(sorted(halls))} are to share it")


def _named(criteria: Iterable[Element]) -> set[tuple[str, str]]:
    """An empty element counts as left out."""
    pairs = ((kind(node), "".join(node.itertext()).strip()) for node in criteria)
    return {(key, composed(name)) for key, name in pairs if name}
