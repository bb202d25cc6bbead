#include "worker/process/stream_state.h"

#include <algorithm>
#include <atomic>
#include <cstring>

namespace neap {
namespace {

/// libstdc++ reserves the first four words.
constinit std::atomic<int> next_word_index = 4;

}  // namespace

template <class Char>
StreamState::Settings<Char>::Settings(std::basic_ios<Char>& source)
    : stream(&source),
      locale(source.getloc()),
      buffer_locale(source.rdbuf() != nullptr ? source.rdbuf()->getloc() : locale) {
  std::memcpy(bytes.data(), static_cast<void*>(stream), bytes.size());
}

template <class Char>
void StreamState::Settings<Char>::restore_settings() const {
  // The call's locales are never destroyed, since they may have a facet on the stack of a function that has returned.
  if (std::memcmp(static_cast<void*>(stream), bytes.data(), bytes.size()) != 0) {
    std::memcpy(static_cast<void*>(stream), bytes.data(), bytes.size());
    static_cast<void>(new std::locale(locale));  // Counts the reference that the stream now holds.
  }
  if (auto* buffer = stream->rdbuf(); buffer != nullptr && buffer->getloc() != buffer_locale) {
    static_cast<void>(new std::locale(buffer->pubimbue(buffer_locale)));
  }
}

StreamState::StreamState()
    : narrow_streams_{Settings(std::cin), Settings(std::cout), Settings(std::cerr), Settings(std::clog)},
      wide_streams_{Settings(std::wcin), Settings(std::wcout), Settings(std::wcerr), Settings(std::wclog)},
      next_word_index_(next_word_index) {}

void StreamState::restore_settings() const {
  std::ranges::for_each(narrow_streams_, &Settings<char>::restore_settings);
  std::ranges::for_each(wide_streams_, &Settings<wchar_t>::restore_settings);
  next_word_index.store(next_word_index_, std::memory_order_relaxed);
}

}  // namespace neap

/// Replaces the function of libstdc++, which would give the streams buffers in memory that the end of the call undoes.
/// Streams that stay synchronized print the same text.
bool std::ios_base::sync_with_stdio(bool /*is_synchronized*/) { return true; }  // NOLINT

/// Replaces the function of libstdc++, whose counter cannot be restored.
int std::ios_base::xalloc() noexcept { return neap::next_word_index++; }  // NOLINT
