#include "platform/real/tls_stream.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <thread>

#include "base/system_call.h"
#include "platform/real/connection_error.h"

namespace neap {
namespace {

TEST(TlsStreamTest, KeyIsReplacedWithoutLosingData) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  const FileDescriptor sender_socket(sockets[0]);
  const FileDescriptor receiver_socket(sockets[1]);
  const TlsContext context(generate_cluster_key());
  TlsStream sender(context, sockets[0], true);
  TlsStream receiver(context, sockets[1], false);
  for (TlsStream* stream : {&sender, &receiver, &sender, &receiver}) {
    stream->continue_handshake();
    stream->flush_output();
  }
  constexpr size_t kRecordBytes = 5 + 1 + 1 + 16;  // Header, data, content type and tag.
  size_t key_update_count = 0;
  for (uint64_t index = 0; index <= 2 * TlsStream::kWritesPerKey; ++index) {
    const std::array sent{static_cast<std::byte>(index)};
    std::array<std::byte, 1> received{};
    sender.write_bytes(sent);
    key_update_count += sender.get_output_byte_count() > kRecordBytes ? 1 : 0;
    ASSERT_TRUE(sender.flush_output() && receiver.read_bytes(received) == 1 && received == sent) << index;
  }
  EXPECT_EQ(key_update_count, 2);
}

/// Returns how a client's handshake fails if the server answers with the fatal alert `description`.
DisconnectReason classify_alert(uint8_t description) {
  std::array<int, 2> sockets{};
  EXPECT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  const FileDescriptor client_socket(sockets[0]);
  const FileDescriptor server_socket(sockets[1]);
  const std::array<uint8_t, 7> record{SSL3_RT_ALERT, 3, 3, 0, 2, SSL3_AL_FATAL, description};
  EXPECT_EQ(::write(sockets[1], record.data(), record.size()), record.size());
  const TlsContext context(generate_cluster_key());
  try {
    TlsStream(context, sockets[0], true).continue_handshake();
  } catch (const ConnectionError& error) {
    return error.get_reason();
  }
  throw std::logic_error("the handshake ignored the alert");
}

TEST(TlsStreamTest, OnlyTheAlertsForAWrongBinderMeanAnotherKey) {
  EXPECT_EQ(classify_alert(SSL_AD_DECRYPT_ERROR), DisconnectReason::kRejected);
  EXPECT_EQ(classify_alert(SSL_AD_ILLEGAL_PARAMETER), DisconnectReason::kRejected);
  EXPECT_EQ(classify_alert(SSL_AD_INTERNAL_ERROR), DisconnectReason::kReset);
}

TEST(ClusterKeyTest, IsReadFromAPipeInParts) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const FileDescriptor read_end(ends[0]);
  const std::jthread writer([&ends] {
    const FileDescriptor write_end(ends[1]);
    const std::string half(32, 'a');
    EXPECT_EQ(::write(ends[1], half.data(), half.size()), 32);
    for (int unread_count = 1; unread_count > 0; ::ioctl(ends[1], FIONREAD, &unread_count)) {
      std::this_thread::yield();
    }
    EXPECT_EQ(::write(ends[1], half.data(), half.size()), 32);
  });
  EXPECT_EQ(load_key_file("/proc/self/fd/" + std::to_string(ends[0])).bytes.back(), 0xaa);
}

}  // namespace
}  // namespace neap
