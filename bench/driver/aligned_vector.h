#pragma once

#include <boost/align/aligned_allocator.hpp>

#include <vector>

namespace neap::bench {

/// Holds what a task would get as an item. A worker aligns those to a cache line, and a vectorized kernel is slower on
/// the 16 bytes of malloc(), which would overstate the efficiency (journal/time-table.md).
template <class T>
using AlignedVector = std::vector<T, boost::alignment::aligned_allocator<T, 64>>;

}  // namespace neap::bench
