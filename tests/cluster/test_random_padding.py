"""The SDK's zeroing of padding, on random types whose fields the test lists by itself."""

import random
import subprocess

import pytest

from commands import SOURCE_DIRECTORY, run_command
from known_bugs import mark_known_bug, verify_promise

TYPE_COUNT = 60
SCALAR_SIZES = {"bool": 1, "short": 2, "float": 4, "double": 8}
MAX_FIELD_BYTES = 40_000
PREAMBLE = """
#include <neap/detail/padding.h>
#include <cstdio>

void fill_fields(auto& value) requires std::is_scalar_v<std::remove_reference_t<decltype(value)>> {
  std::memset(&value, 0xff, sizeof(value));
}
void fill_fields(std::ranges::range auto& values) {
  for (auto& value : values) fill_fields(value);
}
template <class T>
void check_type() {
  static T expected, actual;
  fill_fields(expected);
  std::memset(static_cast<void*>(&actual), 0xff, sizeof(T));
  neap::internal::clear_padding(std::span(&actual, 1));
  std::puts(std::memcmp(&expected, &actual, sizeof(T)) == 0 ? "equal" : __PRETTY_FUNCTION__);
}
"""


def generate_program(generator):
    sizes = dict(SCALAR_SIZES)
    lines = [PREAMBLE]
    for type_index in range(TYPE_COUNT):
        name, fields, statements, size = f"Type{type_index}", [], [], 0
        base = generator.choice(list(sizes)) if generator.random() < 0.2 else "bool"
        if base not in SCALAR_SIZES:
            statements.append(f"fill_fields(static_cast<{base}&>(value));")
            size += sizes[base]
        for field in (f"field{index}" for index in range(generator.randint(1, 5))):
            count = generator.choice([1, 1, 1, 3, 5, 17, 700])
            candidates = [key for key in sizes if sizes[key] * count <= MAX_FIELD_BYTES]
            element = generator.choice(generator.choice([candidates, list(SCALAR_SIZES)]))
            array = generator.choice([f"{element} {field}[{count}];", f"std::array<{element}, {count}> {field};"])
            fields.append(array if count > 1 else f"{element} {field};")
            statements.append(f"fill_fields(value.{field});")
            size += sizes[element] * count
        sizes[name] = size
        lines.append(f"struct {name} {'' if base in SCALAR_SIZES else ': ' + base} {{ {' '.join(fields)} }};")
        lines.append(f"void fill_fields({name}& value) {{ {' '.join(statements)} }}")
    checks = " ".join(f"check_type<Type{index}>();" for index in range(TYPE_COUNT))
    return "\n".join([*lines, f"int main() {{ {checks} }}"])


@pytest.mark.parametrize("compiler", ["g++", "clang++-16"])
@pytest.mark.parametrize("seed", range(3))
def test_exactly_the_padding_of_random_types_is_zeroed(tmp_path, compiler, seed):
    source, program = tmp_path / "types.cpp", tmp_path / "types"
    source.write_text(generate_program(random.Random(seed)))
    run_command(compiler, "-std=c++20", "-O2", f"-I{SOURCE_DIRECTORY}/include", source, "-o", program)
    assert run_command(program).stdout.splitlines() == [b"equal"] * TYPE_COUNT


@mark_known_bug("element-type-stops-compiling")
def test_field_with_an_unconstrained_constructor_compiles():
    source = """
        #include <neap/detail/padding.h>
        struct Doubled { Doubled() = default; constexpr Doubled(auto&& number) : value(number * 2) {} double value; };
        struct Element { bool is_set; Doubled field; };
        void clear_element(Element& element) { neap::internal::clear_padding(std::span(&element, 1)); }
    """
    command = ["g++", "-std=c++20", "-fsyntax-only", f"-I{SOURCE_DIRECTORY}/include", "-xc++", "-"]
    result = subprocess.run(command, input=source, text=True, capture_output=True)
    verify_promise("Doubled::Doubled" not in result.stderr, "the SDK instantiates the constructor with a probe")
    assert result.returncode == 0
