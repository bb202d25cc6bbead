#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "platform/event_loop.h"

namespace neap {

/// Files for bulk data of which other sites have copies. Unlike Storage, it reports failures to its caller, returns the
/// space of removed data to the operating system, and never delays a Storage batch.
///
/// Operations take effect in order. Callbacks run on the event loop, never inside a call.
class FileStore {
 public:
  /// `error` is empty if the file would survive a power loss.
  using WriteHandler = absl::AnyInvocable<void(const std::string& error)>;
  /// `contents` is empty if the file is missing, unreadable or does not match its checksums.
  using ReadHandler = absl::AnyInvocable<void(std::optional<Buffer> contents)>;

  virtual ~FileStore() = default;

  /// Returns the names of the complete files. It blocks, so it is meant for start-up.
  virtual std::vector<std::string> list_files() = 0;
  /// `contents` has checksums. The write fails if they do not match, or if the disk is nearly full.
  virtual void write_file(std::string name, Buffer contents, WriteHandler on_written) = 0;
  virtual void read_file(std::string name, ReadHandler on_read) = 0;
  virtual void remove_file(std::string name) = 0;
};

}  // namespace neap
