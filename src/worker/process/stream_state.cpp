#include "worker/process/stream_state.h"

#include <algorithm>

namespace neap {

template <class Char>
StreamState::Settings<Char>::Settings(std::basic_ostream<Char>& source)
    : stream(&source),
      buffer(source.rdbuf()),
      tied_stream(source.tie()),
      locale(source.getloc()),
      flags(source.flags()),
      precision(source.precision()),
      width(source.width()),
      fill(source.fill()),
      exception_mask(source.exceptions()),
      state(source.rdstate()) {}

template <class Char>
void StreamState::Settings<Char>::restore_settings() const {
  if (stream->rdbuf() != buffer || stream->rdstate() != state || stream->exceptions() != exception_mask) {
    stream->exceptions(std::ios::goodbit);
    stream->rdbuf(buffer);
    stream->clear(state);
    // A bit in both would throw here.
    stream->exceptions(exception_mask & ~state);
  }
  if (stream->getloc() != locale) {
    // The call's locale is never destroyed, since it may have a facet on the stack of a function that has returned.
    static_cast<void>(new std::locale(stream->imbue(locale)));
  }
  stream->tie(tied_stream);
  stream->flags(flags);
  stream->precision(precision);
  stream->width(width);
  stream->fill(fill);
}

StreamState::StreamState()
    : narrow_streams_{Settings(std::cout), Settings(std::cerr), Settings(std::clog)},
      wide_streams_{Settings(std::wcout), Settings(std::wcerr), Settings(std::wclog)} {}

void StreamState::restore_settings() const {
  std::ranges::for_each(narrow_streams_, &Settings<char>::restore_settings);
  std::ranges::for_each(wide_streams_, &Settings<wchar_t>::restore_settings);
}

}  // namespace neap

/// Replaces the function of libstdc++, which would give the streams buffers in memory that the end of the call undoes.
/// Streams that stay synchronized print the same text.
bool std::ios_base::sync_with_stdio(bool /*is_synchronized*/) { return true; }  // NOLINT
