"""The keyed output of a program."""

import re
from collections.abc import Iterable, Iterator, Mapping
from numbers import Integral
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from ._errors import InvalidError, NotFoundError
from ._native import Bytes
from ._values import Value, decode_array, decode_value, parse_array

OutputKey = str | int | tuple[str | int, ...]

# As in <neap/output_key.h>, an integer has 20 digits, and a negative one is its two's complement after a minus sign.
_INTEGER_MODULUS = 1 << 64
_INTEGER_PATTERN = re.compile("-?[0-9]{20}")


def _format_key_part(part: object) -> str:
    if isinstance(part, str):
        return part
    if not isinstance(part, Integral):
        raise TypeError(f"an output key consists of strings and integers, but has {part!r}")
    number = int(part)
    return f"-{number + _INTEGER_MODULUS:020}" if number < 0 else f"{number:020}"


def _parse_key_part(text: str) -> str | int:
    if not _INTEGER_PATTERN.fullmatch(text):
        return text
    number = int(text[1:]) - _INTEGER_MODULUS if text.startswith("-") else int(text)
    return number if _format_key_part(number) == text else text


def _parse_key(text: str) -> OutputKey:
    parts = tuple(map(_parse_key_part, text.split("/")))
    return parts[0] if len(parts) == 1 else parts


class Output(Mapping[OutputKey, Value]):
    """Maps each key, in key order, to an array or to the concatenated bytes that were emitted under it.

    The module's key {"depth", 3} is ("depth", 3), and that of print() is "".
    """

    def __init__(self, entries: Iterable[tuple[str, Bytes]]) -> None:
        self._values: dict[str, list[Bytes]] = {}
        for key, value in entries:
            self._values.setdefault(key, []).append(value)

    def __getitem__(self, key: OutputKey) -> Value:
        return decode_value(self._join_values(key))

    def __iter__(self) -> Iterator[OutputKey]:
        return map(_parse_key, self._values)

    def __len__(self) -> int:
        return len(self._values)

    def __contains__(self, key: object) -> bool:
        return self._format_key(key) in self._values

    def __eq__(self, other: object) -> bool:
        """Two outputs are equal if they have the same keys and bytes."""
        if not isinstance(other, Output):
            return NotImplemented
        return self._values.keys() == other._values.keys() and all(
            list(map(memoryview, values)) == list(map(memoryview, other._values[key]))  # type: ignore[arg-type]
            for key, values in self._values.items()
        )

    def __repr__(self) -> str:
        return f"<neap.Output with {len(self)} keys>"

    @property
    def text(self) -> str:
        """All values, concatenated and decoded as UTF-8: what `neap run` prints."""
        return b"".join(bytes(value) for values in self._values.values() for value in values).decode()

    def get_array(self, key: OutputKey, dtype: DTypeLike = None) -> NDArray[Any]:
        """Returns an array. With `dtype`, it also reads the raw numbers of emit_value()."""
        return decode_array(f"output {key!r}", self._join_values(key), dtype)

    def get_values(self, key: OutputKey) -> list[Value]:
        """Returns each value that was emitted under `key`."""
        return [decode_value(value) for value in self._find_values(key)]

    @staticmethod
    def _format_key(key: object) -> str:
        return "/".join(map(_format_key_part, key if isinstance(key, tuple) else (key,)))

    def _find_values(self, key: OutputKey) -> list[Bytes]:
        values = self._values.get(self._format_key(key))
        if values is None:
            raise NotFoundError(f"the output has no key {key!r}")
        return values

    def _join_values(self, key: OutputKey) -> Bytes:
        values = self._find_values(key)
        if len(values) == 1:
            return values[0]
        if any(parse_array(value) is not None for value in values):
            raise InvalidError(f"output {key!r} has {len(values)} values that include arrays; use get_values()")
        return np.concatenate([np.frombuffer(value, np.uint8) for value in values])
