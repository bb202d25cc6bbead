#pragma once

namespace neap {

/// A field that a later format version has added at the end of a stored message. It is empty if the message
/// ends before it, so it must be followed only by other such fields in every message that an earlier version stored.
template <class Container>
class AppendedField {
 public:
  AppendedField() = default;
  explicit AppendedField(const Container& value) : value_(value) {}

  Container& operator*() { return value_; }
  const Container& operator*() const { return value_; }
  Container* operator->() { return &value_; }
  const Container* operator->() const { return &value_; }
  bool operator==(const AppendedField&) const = default;

  template <class Archive>
  void serialize(Archive& archive) {
    if constexpr (requires { archive.get_remaining_bytes(); }) {
      if (archive.get_remaining_bytes() == 0) {
        return;
      }
    }
    archive(value_);
  }

 private:
  Container value_{};
};

}  // namespace neap
