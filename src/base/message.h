#pragma once

#include <algorithm>
#include <vector>

#include "base/buffer.h"

namespace neap {

/// An encoded value (see base/codec.h). Its large buffers stay separate, so encoding and decoding never copy them.
struct Message {
  Buffer header;
  std::vector<Buffer> attachments;

  size_t get_byte_count() const {
    size_t byte_count = header.size();
    for (const Buffer& attachment : attachments) {
      byte_count += attachment.size();
    }
    return byte_count;
  }

  bool is_intact() const { return header.is_intact() && std::ranges::all_of(attachments, &Buffer::is_intact); }

  /// Calls `visit_part` with the header, and then with each attachment.
  void visit_parts(const auto& visit_part) {
    visit_part(header);
    std::ranges::for_each(attachments, visit_part);
  }

  void add_checksums() {
    visit_parts([](Buffer& part) { part.add_checksums(); });
  }

  /// See Buffer::clone_storage().
  Message clone_storage() const {
    Message clone = *this;
    clone.visit_parts([](Buffer& part) { part = part.clone_storage(); });
    return clone;
  }

  bool operator==(const Message&) const = default;
};

}  // namespace neap
