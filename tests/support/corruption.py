"""Changes to a file in place, as a failing disk makes them."""

import functools
import io
import os
from pathlib import Path


def flip_bit(path, offset):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0x40]), offset)


CORRUPTIONS = [flip_bit, os.truncate]


def corrupt_directory(monkeypatch, directory, error_number):
    """Fail each listing of `directory` and each access to its files, as a corrupt block does."""

    def fail_in_directory(name, function, path, *arguments, **options):
        if isinstance(path, str | Path):
            is_file_inside = Path(path).parent == directory and not os.path.isdir(path)
            if is_file_inside or (Path(path) == directory and name in ("listdir", "scandir")):
                raise OSError(error_number, os.strerror(error_number))
        return function(path, *arguments, **options)

    for module, name in (
        (os, "listdir"),
        (os, "scandir"),
        (os, "open"),
        (os, "unlink"),
        (io, "open"),
    ):
        monkeypatch.setattr(
            module, name, functools.partial(fail_in_directory, name, getattr(module, name))
        )
