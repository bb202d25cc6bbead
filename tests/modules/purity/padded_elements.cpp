// Writes elements with padding in every way. For each way, prints the counts of elements and of their nonzero bytes.
#include <neap/neap.h>

namespace {

struct Cell {
  double depth;
  bool is_wet;
  std::optional<double> arrival_s;
};

constexpr size_t kCellCount = 10'000;
constexpr unsigned kMethodCount = 9;

/// Gives every field the value whose bytes are 0, and sets the other bytes.
void fill_cells(std::span<Cell> cells) {
  std::memset(static_cast<void*>(cells.data()), 1, cells.size_bytes());
  for (Cell& cell : cells) {
    cell.depth = 0;
    cell.is_wet = false;
    cell.arrival_s.reset();
  }
}

void count_nonzero_bytes(neap::Context& context, unsigned method, neap::Read<Cell> cells) {
  const auto bytes = std::as_bytes(std::span(cells));
  context.emit_text(method, cells.size(), ":", std::ssize(bytes) - std::ranges::count(bytes, std::byte{0}), " ");
}

void rewrite_cells(neap::Context& context, unsigned method, neap::Rewrite<Cell> cells) {
  fill_cells(cells.allocate_uninitialized_elements(2 * kCellCount));
  cells.truncate_elements(kCellCount);
  context.spawn<count_nonzero_bytes>(method, cells.get_item());
}

void update_cells(neap::Context& context, neap::CommutativeWrite<Cell> cells, unsigned method) {
  fill_cells(cells);
  context.spawn<count_nonzero_bytes>(method, cells.get_item());
}

void write_cells(neap::Context& context, unsigned method, neap::Item<Cell> item) {
  std::vector<Cell> cells(kCellCount);
  fill_cells(cells);
  switch (method) {
    case 0:
      return context.spawn<rewrite_cells>(method, item);
    case 1:
      return context.update<update_cells>(item, method);
    case 2:
      fill_cells(context.write(item));
      break;
    case 3:
      context.write(item).assign(cells);
      break;
    case 4:
      fill_cells(context.replace(item, kCellCount));
      break;
    case 5:
      context.write_range(item, 0, cells);
      break;
    case 6:
      context.assign(item, cells);
      context.seal(item);
      break;
    case 7:
      context.assign(item, cells);
      context.free(item);
      item = context.create_item(cells);
      break;
    default:
      static_cast<void>(context.write(context.create_collection<Cell>()[0]));  // It stays absent.
  }
  context.spawn<count_nonzero_bytes>(method, item);
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) {
  for (unsigned method = 0; method < kMethodCount; ++method) {
    context.spawn<write_cells>(method, context.create_item<Cell>(kCellCount));
  }
}
