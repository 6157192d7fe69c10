"""This release, and the formats that it reads."""

from wattlease.model.format_2 import Format2
from wattlease.model.formats import MessagePack, ProductRelease

THIS = ProductRelease((0, 3, 0), {1: MessagePack(), 2: Format2(), 3: MessagePack()})
