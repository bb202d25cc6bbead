"""Fails if two C++ files define one name in one namespace. The linker would silently keep one of the definitions.

It relies on clang-format, which puts namespace-scope definitions, and nothing else, in the first column. Types and
inline variables are compared by name, functions also by their parameter types.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

# Each program or module has its own.
ENTRY_POINTS = {"main", "neap_main", "neap_get_module"}
DECLARATION = re.compile(
    r"^(?:(?:inline )?namespace (?P<namespace>[\w:]*) ?\{"
    r"|(?P<end>\}  // namespace)"
    r"|(?:struct|class|union|enum(?: class)?) (?:alignas\(\w+\) )?(?P<type>\w+)(?: final)?\s+[:{]"
    r"|inline [^(={;]*?(?P<variable>\w+)(?: =|\{|;)"
    r"|(?!static |template )\w[^(={;\n]*? (?P<function>\w+)\((?P<parameters>[^{;]*?)\)[^;{]*\{)",
    re.MULTILINE,
)


def list_definitions(source: str) -> Iterator[str]:
    """Yields the qualified names outside unnamed namespaces."""
    namespaces: list[str] = []
    for match in DECLARATION.finditer(source):
        if match["namespace"] is not None:
            namespaces.append(match["namespace"])
        elif match["end"]:
            namespaces.pop()
        elif all(namespaces) and match["function"] not in ENTRY_POINTS:
            parameter_types = re.sub(r"\s\w+(?=,|$)|\s", "", match["parameters"] or "")
            name = match["type"] or match["variable"] or f"{match['function']}({parameter_types})"
            yield "::".join([*namespaces, name])


def main() -> None:
    files_by_name = defaultdict(set)
    for path in sys.argv[1:]:
        for name in list_definitions(Path(path).read_text()):
            files_by_name[name].add(path)
    errors = [
        f"{name} is defined in {' and '.join(sorted(paths))}" for name, paths in files_by_name.items() if len(paths) > 1
    ]
    sys.exit("\n".join(errors) or 0)


if __name__ == "__main__":
    main()
