"""One wheel serves every Python from 3.11 on, since the module uses only the stable ABI."""

from setuptools import Extension, setup

module = Extension(
    "wattlease_native", ["wattlease_native.c"], libraries=["gcrypt"], py_limited_api=True
)
setup(ext_modules=[module], options={"bdist_wheel": {"py_limited_api": "cp311"}})
