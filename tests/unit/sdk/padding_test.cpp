#include <gtest/gtest.h>
#include <neap/detail/padding.h>

#include <complex>

namespace neap::test {
namespace {

// NOLINTBEGIN(modernize-avoid-c-arrays)
struct Cell {
  double depth;
  bool is_wet;
};
struct Derived : Cell {
  std::optional<double> level;
};
struct WithArray {
  Cell cells[3];
  char name[3];
};
struct WithAnonymousUnion {
  union {
    Cell cell;
    uint64_t words[2];
  };
  std::optional<char> flag;
};
struct WithAnonymousStruct {
  std::optional<char> flag;
  struct {
    int first;
    char second;
  };
};
struct WithBitFields {
  unsigned low : 8;
  unsigned high : 8;
  std::optional<int> count;
};
struct [[gnu::packed]] Packed {
  char tag;
  double value;
};
struct Nested {
  std::array<std::optional<Cell>, 2> cells;
  std::complex<double> amplitude;
  std::variant<char, Cell> state;
};
struct Outer {
  char tag;
  Nested nested;
};
struct OptionalsBesideArrays {
  char name[4096];
  std::optional<char> flag;
  std::optional<char> grid[2][3];
  WithArray nested;
};
struct NoDefault {
  explicit NoDefault(char initial_value) : value(initial_value) {}
  char value;
};
struct WithDefaultInitializer {
  std::optional<char> flag;
  NoDefault field{'a'};
  char last;
};
struct WithRequiredField {
  std::optional<char> flag;
  NoDefault field;
  char last;
};
struct WithRequiredArray {
  NoDefault fields[2];
  std::optional<char> flag;
};
struct WithUnnamedType {
  struct {
    char row;
  } position;
  std::optional<char> flag;
};
template <size_t kCellCount>
struct Column {
  std::array<Cell, kCellCount> cells;
  bool is_active;
};
struct ColumnWithBitField {
  unsigned level : 8;
  std::array<Cell, 2000> cells;
};
struct Convertible {
  Convertible() = default;
  Convertible(auto number) : value(number) {}
  char value = 0;
};
struct WithConstructorTemplate {
  NoDefault field;
  std::optional<char> flag;
  Convertible last;
};
struct Point {
  float x;
  float y[2];
};
// NOLINTEND(modernize-avoid-c-arrays)

class Encapsulated {
 public:
  explicit Encapsulated(double value) : value_(value) {}
  double get_value() const { return is_set_ ? value_ : 0; }

 private:
  bool is_set_ = true;
  double value_;
};

/// Returns the number of bytes that clear_padding zeroes in a T whose bytes are all 1 before `change` is applied to it.
/// Its optionals then have values, and its variants their second alternative.
template <class T>
ptrdiff_t count_cleared_bytes(void (*change)(T&) = nullptr) {
  alignas(T) std::array<unsigned char, sizeof(T)> bytes{};
  std::memset(bytes.data(), 1, bytes.size());
  T* element = std::launder(reinterpret_cast<T*>(bytes.data()));
  if (change != nullptr) {
    change(*element);
  }
  const ptrdiff_t zero_count = std::ranges::count(bytes, 0);
  internal::clear_padding(std::span(element, 1));
  return std::ranges::count(bytes, 0) - zero_count;
}

TEST(SdkPadding, TypesWithoutPaddingCostNothing) {
  EXPECT_FALSE(internal::may_have_padding<double>());
  EXPECT_FALSE(internal::may_have_padding<Point>());
  EXPECT_FALSE((internal::may_have_padding<std::array<Point, 10'000>>()));
}

TEST(SdkPadding, ClearsExactlyThePadding) {
  EXPECT_EQ(count_cleared_bytes<Cell>(), 7);
  EXPECT_EQ(count_cleared_bytes<long double>(), 6);
  EXPECT_EQ(count_cleared_bytes<Derived>(), 14);
  EXPECT_EQ(count_cleared_bytes<WithArray>(), 3 * 7 + 5);
  EXPECT_EQ(count_cleared_bytes<WithAnonymousUnion>(), 6);
  EXPECT_EQ(count_cleared_bytes<WithAnonymousStruct>(), 5);
  EXPECT_EQ(count_cleared_bytes<Packed>(), 0);
  EXPECT_EQ(count_cleared_bytes<std::complex<float>>(), 0);
  EXPECT_EQ(count_cleared_bytes<Encapsulated>(), 7);
  EXPECT_EQ(count_cleared_bytes<Outer>(), 7 + 3 * 14);
  EXPECT_EQ(count_cleared_bytes<WithBitFields>(), __has_builtin(__builtin_clear_padding) ? 5 : 0);
  EXPECT_EQ(count_cleared_bytes<ColumnWithBitField>(), __has_builtin(__builtin_clear_padding) ? 7 * 2001 : 0);
}

TEST(SdkPadding, ClearsTheUnusedStorageOfOptionalsAndVariants) {
  EXPECT_EQ(count_cleared_bytes<std::optional<char>>([](std::optional<char>& value) { value.reset(); }), 1);
  const ptrdiff_t padding_bytes = count_cleared_bytes<Outer>();
  EXPECT_EQ(count_cleared_bytes<Outer>([](Outer& outer) { outer.nested.cells[1].reset(); }), padding_bytes + 9);
  EXPECT_EQ(count_cleared_bytes<Outer>([](Outer& outer) { outer.nested.state = 'a'; }), padding_bytes + 8);
}

TEST(SdkPadding, ClearsOptionalsBesideAndInsideBuiltInArrays) {
  const auto reset_optionals = [](OptionalsBesideArrays& element) {
    element.flag.reset();
    element.grid[1][2].reset();
  };
  EXPECT_EQ(count_cleared_bytes<OptionalsBesideArrays>(reset_optionals),
            count_cleared_bytes<OptionalsBesideArrays>() + 2);
  EXPECT_EQ(count_cleared_bytes<WithDefaultInitializer>(), 0);
}

TEST(SdkPadding, ClearsOptionalsBesideFieldsWithNoDefaultOrTypeName) {
  EXPECT_EQ(count_cleared_bytes<WithRequiredField>([](auto& element) { element.flag.reset(); }), 1);
  EXPECT_EQ(count_cleared_bytes<WithUnnamedType>([](auto& element) { element.flag.reset(); }), 1);
  EXPECT_EQ(count_cleared_bytes<WithRequiredArray>(), 0);
  EXPECT_EQ(count_cleared_bytes<WithConstructorTemplate>(), 0);
}

template <size_t kCellCount>
void expect_intact_depths() {
  Column<kCellCount> column{};
  column.cells.fill({2.1, true});
  internal::clear_padding(std::span(&column, 1));
  EXPECT_EQ(std::ranges::count(column.cells, 2.1, &Cell::depth), kCellCount);
  EXPECT_EQ(count_cleared_bytes<Column<kCellCount>>(), 7 * (kCellCount + 1));
}

TEST(SdkPadding, KeepsTheFieldsOfALongArrayBeforeFurtherPadding) {
  expect_intact_depths<5>();
  expect_intact_depths<50'000>();
}

}  // namespace
}  // namespace neap::test
