"""Describes this interpreter and its imported packages as the image of a command."""

import os
import sys
import sysconfig
from collections.abc import Collection, Iterator
from contextlib import suppress
from importlib import import_module
from pathlib import Path

import numpy as np

from ._native import Argument

# The task's arguments. -S keeps the interpreter from searching for the site's own packages.
TASK_ARGUMENTS = ["-S", "-m", "_neap_task"]

_OMITTED_STANDARD_DIRECTORIES = ["site-packages", "test", "idlelib", "ensurepip", "turtledemo", "config-*"]


def find_imported_packages() -> dict[Path, str]:
    """Returns the file or directory of each top-level module outside the standard library, and its name there."""
    sources: dict[Path, str] = {}
    for name, module in sys.modules.copy().items():
        if "." not in name and name not in sys.stdlib_module_names and not name.startswith("_sysconfigdata"):
            # vars() does not trigger the __getattr__ of a lazy module.
            attributes = vars(module) if hasattr(module, "__dict__") else {}
            for path in map(Path, filter(None, attributes.get("__path__") or [attributes.get("__file__")])):
                if path.name.split(".")[0] == name != "__main__" and path.exists():
                    sources[path.absolute()] = path.name
    return sources


def list_file_versions(packages: dict[Path, str]) -> list[tuple[str, int, int]]:
    """Returns the path, the size and the modification time of each file of the packages, outside __pycache__."""
    paths = [str(source) for source in packages if not source.is_dir()]
    for source in packages:
        for directory, directory_names, file_names in os.walk(source):
            directory_names[:] = [name for name in directory_names if name != "__pycache__"]
            paths += [os.path.join(directory, name) for name in file_names]
    versions = []
    for path in sorted(paths):
        with suppress(FileNotFoundError):  # It is a dangling link.
            status = os.stat(path)
            versions.append((path, status.st_size, status.st_mtime_ns))
    return versions


def _find_companions(packages: dict[Path, str]) -> Iterator[tuple[Path, str]]:
    """Yields the libraries that wheels put beside their packages, and the metadata that packages read at import."""
    for directory in sorted({path.parent for path in packages}):
        yield from ((path, path.name) for path in sorted(directory.glob("*.libs")))
        for pattern in ("*.dist-info/METADATA", "*.egg-info/PKG-INFO", "*-info/entry_points.txt"):
            yield from ((path, str(path.relative_to(directory))) for path in sorted(directory.glob(pattern)))


def _list_variables() -> list[str]:
    variables = ["PYTHONHOME={image}", "PYTHONPATH={image}/packages"]
    if np.lib.NumpyVersion(np.__version__) < "1.25.0":
        features = import_module("numpy.core._multiarray_umath").__cpu_dispatch__
        variables.append(f"NPY_DISABLE_CPU_FEATURES={' '.join(features)}")
    return variables


def describe_image(packages: dict[Path, str]) -> list[Argument]:
    """Returns the arguments of the native method pack_command."""
    standard_library = Path(sysconfig.get_path("stdlib"))
    version = sysconfig.get_python_version()
    sources = {Path(sys.executable): "bin/python3", standard_library: f"{sys.platlibdir}/python{version}"}
    sources[Path(__file__).with_name("_task.py")] = "packages/_neap_task.py"
    sources |= {source: f"packages/{name}" for source, name in sorted(packages.items())}
    companions = {f"packages/{name}": source for source, name in _find_companions(packages)}
    sources |= {source: path for path, source in companions.items()}
    linked_files = sorted((standard_library / "lib-dynload").glob("*.so"))
    for source in sorted(packages):
        linked_files += [source] if source.suffix == ".so" else sorted(source.rglob("*.so"))
    excluded = [path for pattern in _OMITTED_STANDARD_DIRECTORIES for path in standard_library.glob(pattern)]
    lists: list[Collection[str | Path]] = [
        sources.keys(),
        sources.values(),
        linked_files,
        excluded,
        _list_variables(),
        ["results"],
    ]
    arguments: list[Argument] = ["python3"]
    for values in lists:
        arguments += [len(values), *(os.fsencode(value) for value in values)]
    return arguments
