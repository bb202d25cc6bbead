// The settings of the standard streams. They are variables of libstdc++, so TrackedMemory does not undo them.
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
  /// The bytes of a stream's std::basic_ios, since its interface cannot list the words and callbacks.
  template <class Char>
  struct Settings {
    explicit Settings(std::basic_ios<Char>& source);

    void restore_settings() const;

    std::basic_ios<Char>* stream;
    std::array<std::byte, sizeof(std::basic_ios<Char>)> bytes;
    std::locale locale;  ///< Keeps the locale in `bytes` alive.
    std::locale buffer_locale;
  };

  std::array<Settings<char>, 4> narrow_streams_;
  std::array<Settings<wchar_t>, 4> wide_streams_;
  int next_word_index_;
};

}  // namespace neap
