#include "platform/real/tls_stream.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include "base/assert.h"
#include "platform/real/connection_error.h"

namespace neap {
namespace {

constexpr std::array<unsigned char, 4> kKeyIdentity = {'n', 'e', 'a', 'p'};
constexpr const char* kCipherSuiteName = "TLS_AES_128_GCM_SHA256";
constexpr std::array<unsigned char, 2> kCipherSuiteId = {0x13, 0x01};
constexpr size_t kReadBufferBytes = size_t{96} << 10;

SSL_SESSION* create_key_session(SSL* ssl) {
  const auto& key = *static_cast<const ClusterKey*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
  SSL_SESSION* session = SSL_SESSION_new();
  NEAP_ASSERT(session != nullptr && SSL_SESSION_set1_master_key(session, key.bytes.data(), key.bytes.size()) == 1 &&
              SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kCipherSuiteId.data())) == 1 &&
              SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1);
  return session;
}

int offer_key(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** identity, size_t* identity_size,
              SSL_SESSION** session) {
  *identity = kKeyIdentity.data();
  *identity_size = kKeyIdentity.size();
  *session = create_key_session(ssl);
  return 1;
}

int find_key(SSL* ssl, const unsigned char* /*identity*/, size_t /*identity_size*/, SSL_SESSION** session) {
  *session = create_key_session(ssl);
  return 1;
}

/// Returns a BIO that appends to `output`. OpenSSL's socket BIO calls write(), which raises SIGPIPE.
BIO* create_output_bio(std::string& output) {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "neap output");
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      static_cast<std::string*>(BIO_get_data(bio))->append(data, size);
      return size;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  BIO* bio = BIO_new(kMethod);
  BIO_set_data(bio, &output);
  BIO_set_init(bio, 1);
  return bio;
}

/// A server finds that the client's binder does not verify. Its alert is decrypt_error, or illegal_parameter in the
/// versions of OpenSSL that predate that correction. Any other failure may be transient, and is worth a retry.
bool is_key_mismatch(unsigned long error_code) {
  const int reason = ERR_GET_REASON(error_code);
  return ERR_GET_LIB(error_code) == ERR_LIB_SSL &&
         (reason == SSL_R_BINDER_DOES_NOT_VERIFY || reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR ||
          reason == SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER);
}

}  // namespace

TlsContext::TlsContext(const ClusterKey& key) : key_(key), context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  NEAP_ASSERT(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
              SSL_CTX_set_ciphersuites(context, kCipherSuiteName) == 1 && SSL_CTX_set_app_data(context, &key_) == 1);
  SSL_CTX_set_psk_use_session_callback(context, offer_key);
  SSL_CTX_set_psk_find_session_callback(context, find_key);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // The framing above TLS tells a graceful close from a truncation.
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, kReadBufferBytes);
}

TlsStream::TlsStream(const TlsContext& context, int socket, bool is_outbound)
    : socket_(socket), ssl_(SSL_new(context.get_handle()), SSL_free) {
  NEAP_ASSERT(ssl_);
  SSL_set_bio(ssl_.get(), BIO_new_socket(socket, BIO_NOCLOSE), create_output_bio(output_));
  if (is_outbound) {
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

bool TlsStream::continue_handshake() {
  ERR_clear_error();
  if (const int status = SSL_do_handshake(ssl_.get()); status != 1) {
    if (const int error = SSL_get_error(ssl_.get(), status); error != SSL_ERROR_WANT_READ) {
      throw_error(error);
    }
    return false;
  }
  // A server may ignore the offered key and complete the handshake with any certificate.
  if (SSL_session_reused(ssl_.get()) != 1) {
    throw ConnectionError(DisconnectReason::kRejected, "the peer did not authenticate with the cluster key");
  }
  is_authenticated_ = true;
  return true;
}

size_t TlsStream::read_bytes(std::span<std::byte> destination) {
  NEAP_ASSERT(is_authenticated_);
  size_t byte_count = 0;
  // SSL_want_read() is used since, unlike SSL_get_error(), it ignores errors that other code left on this thread.
  is_awaiting_input_ = SSL_read_ex(ssl_.get(), destination.data(), destination.size(), &byte_count) != 1;
  if (!is_awaiting_input_) {
    return byte_count;
  }
  if (!SSL_want_read(ssl_.get()) || !BIO_should_retry(SSL_get_rbio(ssl_.get())) || send_error_number_ != 0) {
    throw_error(SSL_get_error(ssl_.get(), 0));
  }
  return 0;
}

void TlsStream::write_bytes(std::span<const std::byte> bytes) {
  NEAP_ASSERT(is_authenticated_);
  size_t byte_count = 0;
  const bool is_key_due = ++write_count_ % kWritesPerKey == 0;
  if ((is_key_due && SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) != 1) ||
      SSL_write_ex(ssl_.get(), bytes.data(), bytes.size(), &byte_count) != 1) {
    throw_error(SSL_get_error(ssl_.get(), 0));
  }
}

bool TlsStream::flush_output() {
  while (get_output_byte_count() > 0) {
    const ssize_t byte_count = ::send(socket_, output_.data() + output_offset_, get_output_byte_count(), MSG_NOSIGNAL);
    if (byte_count < 0) {
      if (errno != EAGAIN && errno != EINTR && send_error_number_ == 0) {
        send_error_number_ = errno;
      }
      return false;
    }
    output_offset_ += byte_count;
    sent_byte_count_ += byte_count;
  }
  output_.clear();
  output_offset_ = 0;
  return true;
}

bool TlsStream::has_buffered_input() const { return SSL_has_pending(ssl_.get()) == 1; }

void TlsStream::release_buffers() {
  if (output_.empty()) {
    output_.shrink_to_fit();
  }
  // Before version 3.0.14, OpenSSL would also free a buffer that holds a part of a record.
  if (!has_buffered_input() && !is_awaiting_input_) {
    SSL_free_buffers(ssl_.get());
  }
}

void TlsStream::throw_error(int ssl_error) {
  const int error_number = send_error_number_ == 0 && ssl_error == SSL_ERROR_SYSCALL ? errno : send_error_number_;
  const unsigned long code = ssl_error == SSL_ERROR_SSL ? ERR_peek_last_error() : 0;
  ERR_clear_error();
  flush_output();  // The peer needs the alert to tell a wrong key from a network failure.
  if (!is_authenticated_ && is_key_mismatch(code)) {
    throw ConnectionError(DisconnectReason::kRejected,
                          "TLS authentication failed: the peer has a different cluster key");
  }
  std::string detail = "connection closed by peer";
  if (const char* reason = code == 0 ? nullptr : ERR_reason_error_string(code)) {
    detail = fmt::format("TLS error: {}", reason);
  } else if (error_number != 0) {
    detail = std::generic_category().message(error_number);
  }
  throw ConnectionError(DisconnectReason::kReset, detail);
}

}  // namespace neap
