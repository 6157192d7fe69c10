"""This release, and the formats that it reads."""

from wattlease.model.formats import MessagePack, Release

THIS = Release((0, 2, 0), {1: MessagePack(), 2: MessagePack()})
