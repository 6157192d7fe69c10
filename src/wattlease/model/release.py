"""This release, and the formats that it reads."""

from wattlease.model.formats import MessagePack, ProductRelease

THIS = ProductRelease((0, 2, 0), {1: MessagePack(), 2: MessagePack()})
