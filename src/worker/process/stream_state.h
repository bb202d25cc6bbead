// The settings of the standard output streams. They are variables of libstdc++, so TrackedMemory does not undo them.
#pragma once

#include <array>
#include <iostream>

namespace neap {

class StreamState {
 public:
  /// Copies the current settings.
  StreamState();

  void restore_settings() const;

 private:
  template <class Char>
  struct Settings {
    explicit Settings(std::basic_ostream<Char>& source);

    void restore_settings() const;

    std::basic_ostream<Char>* stream;
    std::basic_streambuf<Char>* buffer;
    std::basic_ostream<Char>* tied_stream;
    std::locale locale;
    std::ios::fmtflags flags;
    std::streamsize precision;
    std::streamsize width;
    Char fill;
    std::ios::iostate exception_mask;
    std::ios::iostate state;
  };

  std::array<Settings<char>, 3> narrow_streams_;
  std::array<Settings<wchar_t>, 3> wide_streams_;
};

}  // namespace neap
