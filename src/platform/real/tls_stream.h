#pragma once

#include <openssl/types.h>

#include <memory>
#include <span>
#include <string>

#include "platform/real/cluster_key.h"

namespace neap {

/// TLS 1.3 with the cluster key as an external pre-shared key, ECDHE for forward secrecy, and no certificates.
class TlsContext {
 public:
  explicit TlsContext(const ClusterKey& key);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;

  SSL_CTX* get_handle() const { return context_.get(); }

 private:
  ClusterKey key_;
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
};

/// TLS on a non-blocking socket that the caller owns. A failure throws ConnectionError.
class TlsStream {
 public:
  /// RFC 8446, section 5.5, allows 2^24.5 records for one AES-GCM key, and OpenSSL does not replace it by itself.
  static constexpr uint64_t kWritesPerKey = uint64_t{1} << 18U;

  TlsStream(const TlsContext& context, int socket, bool is_outbound);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  /// Returns true once the peer has proved that it holds the key, or false if more input is needed.
  bool continue_handshake();
  /// Returns the number of bytes read, or 0 if the socket has no more.
  size_t read_bytes(std::span<std::byte> destination);
  /// Returns whether input has been taken from the socket that read_bytes() has yet to return.
  bool has_buffered_input() const;
  /// Encrypts `bytes` into the output buffer, so that several records share one system call.
  void write_bytes(std::span<const std::byte> bytes);
  size_t get_output_byte_count() const { return output_.size() - output_offset_; }
  uint64_t get_sent_byte_count() const { return sent_byte_count_; }
  /// Returns false if output remains. A send error is reported by read_bytes(), after the input that preceded it.
  bool flush_output();
  /// Frees the buffers that are empty. They are allocated again on demand.
  void release_buffers();

 private:
  [[noreturn]] void throw_error(int ssl_error);

  int socket_;
  int send_error_number_ = 0;
  bool is_authenticated_ = false;
  bool is_awaiting_input_ = false;  ///< The last read failed, possibly inside a record.
  std::string output_;
  size_t output_offset_ = 0;
  uint64_t sent_byte_count_ = 0;
  uint64_t write_count_ = 0;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
};

}  // namespace neap
