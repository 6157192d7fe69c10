"""The GPUs on the PCI bus, which show whether or not their driver and its library are there."""

from contextlib import suppress
from pathlib import Path

DEVICES = Path("/sys/bus/pci/devices")
_VENDORS = ("0x10de", "0x1002")
"""NVIDIA and AMD."""
_CLASSES = ("0x03", "0x12")
"""Displays and accelerators. The same vendors' bridges, switches and sound have others."""


def count_gpus(devices: Path) -> int:
    return sum(map(_is_gpu, devices.glob("*")))


def _is_gpu(device: Path) -> bool:
    with suppress(OSError):
        return (
            (device / "vendor").read_text().strip() in _VENDORS
            and (device / "class").read_text().startswith(_CLASSES)
            and not (device / "physfn").exists()  # A virtual function is part of another.
        )
    return False
