// Inside TLS, a connection carries frames: a u32 with the kind in its low byte and a value above it. The data frames of
// one priority, concatenated, are a message stream. A frame fits one TLS record, so control data can follow after at
// most 16 KiB of a bulk message.
#pragma once

#include <cstdint>
#include <span>

#include "platform/network.h"

namespace neap {

enum class WireFrameKind : uint8_t {
  kControlData = static_cast<uint8_t>(Priority::kControl),  ///< The value is the size of the payload that follows.
  kBulkData = static_cast<uint8_t>(Priority::kBulk),
  kVersion,   ///< The first frame in every protocol version. The value is kWireProtocolVersion.
  kClose,     ///< No data frame follows.
  kCloseAck,  ///< All messages before the peer's kClose were handled.
  kBackgroundData,
  /// A byte with a count below 4, that many bytes, and the result of pack_words(). All belong to one Buffer.
  kPackedBulkData,
  kPackedBackgroundData,
};

class WireFrameHeader {
 public:
  WireFrameHeader() = default;
  explicit WireFrameHeader(WireFrameKind kind, size_t value = 0)
      : word_(static_cast<uint32_t>(value << kKindBits) | static_cast<uint8_t>(kind)) {}

  WireFrameKind get_kind() const { return static_cast<WireFrameKind>(static_cast<uint8_t>(word_)); }
  uint32_t get_value() const { return word_ >> kKindBits; }
  std::span<std::byte> as_span() { return std::as_writable_bytes(std::span(&word_, 1)); }

 private:
  static constexpr int kKindBits = 8;
  uint32_t word_ = 0;
};

inline constexpr size_t kMaxFrameBytes = 16384;

/// The first control message in each direction.
struct ConnectionHello {
  Address advertised_address;  ///< Empty for a client.
  Address receiver_name;       ///< The sender's name for the receiver, which may have several.
  uint64_t instance_id = 0;    ///< Random; it changes when the sender restarts.
  uint64_t serial_number = 0;  ///< Increases with each hello of the instance.
  int64_t link_rtt_ns = 0;     ///< The round trip that the sender emulates.
};

}  // namespace neap
