#pragma once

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

  bool operator==(const Message&) const = default;
};

}  // namespace neap
