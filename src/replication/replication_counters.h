#pragma once

#include <cstdint>

namespace neap {

/// The replication statistics of one site.
struct ReplicationCounters {
  // Current values.
  uint64_t primary_count = 0;  ///< Shards whose state machine runs here.
  uint64_t replica_count = 0;  ///< Copies held in any role.
  uint64_t held_bytes = 0;     ///< Keys and values of those copies.
  uint64_t lent_bytes = 0;     ///< Bodies that the site has sent, and retains for their receivers.

  // Totals since the process started.
  uint64_t saved_batch_count = 0;
  uint64_t sent_batch_bytes = 0;
  uint64_t sent_catch_up_bytes = 0;
  uint64_t sent_message_count = 0;
  uint64_t delivered_message_count = 0;
  uint64_t retransmission_count = 0;
  uint64_t promotion_count = 0;  ///< State machines restored.
  uint64_t catch_up_count = 0;   ///< Copies received.
  uint64_t checksum_mismatch_count = 0;
  uint64_t repaired_record_count = 0;
  uint64_t rollback_count = 0;
  uint64_t scrubbed_bytes = 0;
};

}  // namespace neap
