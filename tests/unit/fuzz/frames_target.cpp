// Writes the input into a TLS stream, from which a FrameReader reassembles messages.
#include <sys/socket.h>

#include "base/assert.h"
#include "base/system_call.h"
#include "fuzz/random_value.h"
#include "platform/real/frame_reader.h"
#include "platform/real/frame_writer.h"

namespace neap::fuzz {
namespace {

std::array<int, 2> create_socket_pair() {
  std::array<int, 2> sockets{};
  const int status = ::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data());
  NEAP_ASSERT(status == 0);
  return sockets;
}

struct StreamPair {
  StreamPair() {
    for (TlsStream* stream : {&sender, &receiver, &sender, &receiver}) {
      stream->continue_handshake();
      stream->flush_output();
    }
  }

  TlsContext context{generate_cluster_key()};
  std::array<int, 2> sockets = create_socket_pair();
  FileDescriptor sender_socket{sockets[0]};
  FileDescriptor receiver_socket{sockets[1]};
  TlsStream sender{context, sockets[0], true};
  TlsStream receiver{context, sockets[1], false};
  LinkShaper link;
};

std::string drain_stream(StreamPair& streams) {
  streams.sender.flush_output();
  std::string input;
  std::array<char, kMaxFrameBytes> bytes{};
  while (const size_t size = streams.receiver.read_bytes(std::as_writable_bytes(std::span(bytes)))) {
    input.append(bytes.data(), size);
  }
  return input;
}

/// The streams are reused, since a handshake costs more than a run.
StreamPair& get_empty_streams() {
  static StreamPair streams;
  drain_stream(streams);
  return streams;
}

std::string generate_input(Random& random) {
  StreamPair& streams = get_empty_streams();
  FrameWriter writer(streams.link);
  for (int index = 0; index < 8; ++index) {
    writer.append_message(static_cast<Port>(index % 2), static_cast<Priority>(index / 2 % 2),
                          generate_message<std::vector<Message>>(random));
    writer.write_frame(streams.sender, {});
  }
  return drain_stream(streams);
}

bool run_input(std::string_view input) try {
  StreamPair& streams = get_empty_streams();
  FrameReader reader(streams.link);
  // Records of growing size split headers and payloads at many offsets.
  for (size_t offset = 0, size = 1; offset < input.size(); offset += size++) {
    streams.sender.write_bytes(std::as_bytes(std::span<const char>(input.substr(offset, size))));
    streams.sender.flush_output();
    size_t budget_bytes = SIZE_MAX;
    while (!std::holds_alternative<std::monostate>(reader.read_event(streams.receiver, {}, budget_bytes))) {
    }
    const size_t read_bytes = reader.take_read_byte_count();
    NEAP_ASSERT(read_bytes == std::min(size, input.size() - offset) && SIZE_MAX - budget_bytes >= read_bytes);
  }
  return true;
} catch (const DecodeError&) {
  return false;
}

}  // namespace

const Target kFramesTarget{"frames", generate_input, run_input, 20'000};

}  // namespace neap::fuzz
