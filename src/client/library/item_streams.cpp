#include "client/library/item_streams.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <unistd.h>
#include <ext/stdio_sync_filebuf.h>

#include <fstream>

#include "client/item_operations.h"

namespace neap {
namespace {

using Code = ClientError::Code;

/// A stream that is synchronized with stdio, as std::cin is by default, reports a read error as its end.
bool has_stdio_error(const std::istream& input) {
  auto* buffer = dynamic_cast<__gnu_cxx::stdio_sync_filebuf<char>*>(input.rdbuf());
  return buffer != nullptr && std::ferror(buffer->file()) != 0;
}

/// Makes `stream` report failures only through its state, until the result is destroyed.
auto suspend_exceptions(std::ios& stream) {
  const std::ios::iostate mask = stream.exceptions();
  stream.exceptions(std::ios::goodbit);
  return absl::MakeCleanup([&stream, mask] {
    try {
      stream.exceptions(mask);
    } catch (const std::ios::failure&) {
      // The mask is set all the same.
    }
  });
}

Buffer read_part(std::istream& input, size_t max_byte_count, std::string_view name) {
  Buffer part = Buffer::allocate(max_byte_count);
  input.read(reinterpret_cast<char*>(part.get_mutable_data()), static_cast<std::streamsize>(part.size()));
  if (input.bad() || (input.fail() && !input.eof()) || has_stdio_error(input)) {
    throw ClientError(Code::kInvalid, fmt::format("cannot read the value of item '{}'", name));
  }
  const auto byte_count = static_cast<size_t>(input.gcount());
  // A slice would keep the whole allocation alive.
  return byte_count < part.size() / 2 ? Buffer::copy_from(part.as_span().first(byte_count))
                                      : part.get_slice(0, byte_count);
}

std::fstream open_temporary_file() {
  std::error_code ignored;
  std::string path = std::filesystem::temp_directory_path(ignored) / "neap-item-XXXXXX";
  std::fstream file;
  if (const int descriptor = ::mkstemp(path.data()); descriptor >= 0) {
    ::close(descriptor);
    file.open(path, std::ios::in | std::ios::out | std::ios::binary);
    ::unlink(path.c_str());
  }
  if (!file.is_open()) {
    throw ClientError(Code::kInvalid,
                      fmt::format("cannot create temporary file {}: {}", path, std::generic_category().message(errno)));
  }
  return file;
}

class StreamSink final : public ValueSink {
 public:
  StreamSink(std::string_view name, std::ostream& output) : name_(name), output_(output) {}

  void begin_value(uint64_t byte_count) override {
    temporary_file_ = byte_count > abi::kMaxItemBytes ? open_temporary_file() : std::fstream();
  }

  void append_part(std::string_view part) override {
    if (temporary_file_.is_open()) {
      write_part(temporary_file_, part, "a temporary file in TMPDIR");
    } else {
      write_part(output_, part, "the output");
    }
  }

  void finish_value() {
    if (temporary_file_.is_open()) {
      for (temporary_file_.seekg(0); !temporary_file_.eof();) {
        write_part(output_, read_part(temporary_file_, kItemChunkBytes, name_).as_string_view(), "the output");
      }
    }
  }

 private:
  void write_part(std::ostream& stream, std::string_view part, std::string_view destination) const {
    if (!stream.write(part.data(), std::ssize(part)).flush()) {
      throw ClientError(Code::kInvalid, fmt::format("cannot write item '{}' to {}", name_, destination));
    }
  }

  std::string_view name_;
  std::ostream& output_;
  std::fstream temporary_file_;
};

}  // namespace

void put_item_from_stream(RequestChannel& channel, std::string_view name, std::istream& input, const Uid& upload_id) {
  if (input.fail()) {
    throw ClientError(Code::kInvalid, fmt::format("cannot read the value of item '{}': failbit is set", name));
  }
  const auto restore_exceptions = suspend_exceptions(input);
  // A repeated call must not store what a failed one has left of the stream.
  const absl::Cleanup mark_consumed = [&input] { input.setstate(std::ios::failbit); };
  put_item(
      channel, name, [&](size_t max_byte_count) { return read_part(input, max_byte_count, name); }, upload_id);
}

void get_item_into_stream(RequestChannel& channel, std::string_view name, std::ostream& output) {
  const auto restore_exceptions = suspend_exceptions(output);
  StreamSink sink(name, output);
  get_item(channel, name, sink);
  sink.finish_value();
}

}  // namespace neap
