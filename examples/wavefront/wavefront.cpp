// The edit distance of two random sequences, as a wavefront: a block runs after those above it and to its left.
// Usage: neap run wavefront.so -- [blocks_per_side] [block_length]
#include <neap/neap.h>

#include <algorithm>
#include <numeric>

struct Matrix {
  neap::Collection<uint32_t> columns;  ///< For each column of blocks, the last row of distances so far.
  unsigned blocks_per_side;
  unsigned block_length;
};

uint8_t get_symbol(uint64_t sequence, uint64_t index) {
  const uint64_t position = 2 * index + sequence;
  return (position * position * 0x9e3779b97f4a7c15U) >> 62U;
}

/// Returns the distances along the edge of the matrix beside one block, corner included.
std::vector<uint32_t> make_border(const Matrix& matrix, unsigned block) {
  std::vector<uint32_t> distances(matrix.block_length + 1);
  std::iota(distances.begin(), distances.end(), block * matrix.block_length);
  return distances;
}

void compute_block(neap::Context& context, const Matrix& matrix, unsigned row, unsigned column,
                   neap::Write<uint32_t> distances, std::span<const uint32_t> left_edge, neap::Done upper_block);

auto get_block_slots(neap::Context& context, const Matrix& matrix, unsigned row, unsigned column) {
  const neap::Item<uint32_t> anchor = matrix.columns[column];
  return context.get_keyed_frame<compute_block>(anchor, row, matrix, row, column, anchor);
}

void compute_block(neap::Context& context, const Matrix& matrix, unsigned row, unsigned column,
                   neap::Write<uint32_t> distances, std::span<const uint32_t> left_edge, neap::Done /*upper_block*/) {
  const unsigned length = matrix.block_length;
  if (row == 0) {
    distances.assign(make_border(matrix, column));
  }
  std::vector<uint32_t> right_edge{distances[length]};
  for (unsigned i = 0; i < length; ++i) {
    const uint8_t symbol = get_symbol(0, row * length + i);
    uint32_t diagonal = std::exchange(distances[0], left_edge[i + 1]);
    for (unsigned j = 0; j < length; ++j) {
      const uint32_t substitution = diagonal + (symbol == get_symbol(1, column * length + j) ? 0 : 1);
      diagonal = std::exchange(distances[j + 1], std::min({substitution, distances[j] + 1, distances[j + 1] + 1}));
    }
    right_edge.push_back(distances[length]);
  }
  const unsigned last = matrix.blocks_per_side - 1;
  if (column < last) {
    context.send(std::get<0>(get_block_slots(context, matrix, row, column + 1)), right_edge);
  }
  if (row < last) {
    context.send(std::get<1>(get_block_slots(context, matrix, row + 1, column)), neap::Done());
  } else if (column == last) {
    context.print("edit distance: ", distances[length], "\n");
  }
}

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const Matrix matrix{context.create_collection<uint32_t>(), arguments.get(0, 16U), arguments.get(1, 1000U)};
  for (unsigned block = 0; block < matrix.blocks_per_side; ++block) {
    context.send(std::get<0>(get_block_slots(context, matrix, block, 0)), make_border(matrix, block));
    context.send(std::get<1>(get_block_slots(context, matrix, 0, block)), neap::Done());
  }
}
