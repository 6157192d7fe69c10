"""The scopes whose servers could together draw more than their ratings."""

import numpy as np

from wattlease.control.arrays import Floats, Ints, Mask, sum_by
from wattlease.control.frozen import freeze
from wattlease.control.scopes import Scopes
from wattlease.model.site import Site


class RatedScopes:
    """Arrays by rating have one element for each of `scopes`, the outermost first."""

    def __init__(self, site: Site, tree: Scopes) -> None:
        ratings_w = {
            tree.named(*x.where): x.rating_w
            for x in site.scopes
            if x.rating_w and site.draws_in(x.where).peak_w > x.rating_w
        }
        self.scopes = sorted(ratings_w, key=lambda x: (-tree.inner_first(x)[0], x))
        self.rating_w: Floats = freeze(np.array([ratings_w[scope] for scope in self.scopes]))
        pairs = [(at, rack) for at, x in enumerate(self.scopes) for rack in tree.racks_of(x)]
        self._rating, self._rack = freeze(np.array(pairs, np.intp).reshape(-1, 2).T)
        """A sparse matrix: each rating, beside a rack that it covers."""
        self._rack_of: Ints = tree.rack if pairs else freeze(np.zeros(len(tree.hall), np.int8))
        self._racks = int(self._rack_of.max()) + 1
        self.servers: Mask = freeze(self.under(self.rating_w > 0))
        """A rating may hold back the job on any of these, at any time."""

    def __bool__(self) -> bool:
        return bool(self.scopes)

    def totals(self, values: Floats | Mask) -> Floats:
        """By rating: the sum of a figure that each server has, in one pass for them all."""
        by_rack = sum_by(self._rack_of, values, self._racks)
        return sum_by(self._rating, by_rack[self._rack], len(self.scopes))

    def under(self, ratings: Mask) -> Mask:
        """The servers that any of these cover."""
        racks = np.zeros(self._racks, bool)
        racks[self._rack[ratings[self._rating]]] = True
        return racks[self._rack_of]

    def least(self, values: Floats) -> Floats:
        """By server: the least of a figure that each of its ratings has. Infinite with none."""
        by_rack = np.full(self._racks, np.inf, np.float32)
        np.minimum.at(by_rack, self._rack, values[self._rating])
        return by_rack[self._rack_of]
