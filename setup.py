"""The optional C extension. All other metadata is in pyproject.toml."""

from glob import glob

from setuptools import Extension, setup

SOURCE_DIRECTORY = "src/secagg/protocol/kernel/native"

setup(
    ext_modules=[
        Extension(
            "secagg.protocol.kernel._native",
            sources=sorted(glob(f"{SOURCE_DIRECTORY}/*.c")),
            depends=sorted(glob(f"{SOURCE_DIRECTORY}/*.h")),
            define_macros=[("Py_LIMITED_API", "0x030B0000")],
            extra_compile_args=["-O3", "-Wall", "-Wextra", "-fvisibility=hidden"],
            py_limited_api=True,
            # If compilation fails (no compiler, or not x86-64), the library backend is used.
            optional=True,
        )
    ],
    options={"bdist_wheel": {"py_limited_api": "cp311"}},
)
