#pragma once

#include "checkpoint/block_requester.h"
#include "checkpoint/object_blocks.h"

namespace neap::checkpoint {

class Transfer;

using ReplicaScanner = std::function<void(const ReplicaRange& range, const Storage::Visitor& visitor)>;

/// What the transfers of one site share.
struct SiteContext {
  struct UnsentBlock {
    TransferClass transfer_class = TransferClass::kAwaited;
    PendingSend pending_send = nullptr;
  };

  Platform& platform;
  const Membership& membership;
  Messenger& messenger;
  ReplicaScanner scan_replica;
  std::map<uint64_t, Transfer*> transfers;
  uint64_t last_transfer_id = 0;
  uint64_t written_block_count = 0;
  BlockRequester block_requester{*this};
  /// The replies that wait for the disk or for the TransferScheduler.
  std::map<BlockTransferKey, UnsentBlock> unsent_blocks;

  void send_payload(SiteId receiver, const Uid& program, Payload payload, Priority priority = Priority::kControl) const;
  void send_block(const BlockTransferKey& key, TransferClass transfer_class, std::optional<Buffer> contents);
  /// Returns null unless a transfer of `transfer_class` that began at `start_time` is urgent and slow.
  MovePause pause_moves(TransferDirection direction, TransferClass transfer_class, TimePoint start_time) const;
  /// Returns the blocks that the local replica has in memory.
  BlockMap collect_replica_blocks(const ReplicaRange& range) const;
};

/// An exchange with other sites about one program. Its destructor cancels it.
class Transfer {
 public:
  Transfer(SiteContext& context, const Uid& program)
      : context_(context), program_(program), id_(++context.last_transfer_id) {
    context.transfers[id_] = this;
  }
  Transfer(const Transfer&) = delete;
  Transfer& operator=(const Transfer&) = delete;
  virtual ~Transfer() { context_.transfers.erase(id_); }

  const Uid& get_program() const { return program_; }
  /// Receives every message about the program.
  virtual void handle_payload(SiteId sender, const Payload& payload) = 0;
  /// Returns whether this transfer answers the request.
  virtual bool serve_block(SiteId /*requester*/, const BlockRequest& /*request*/) { return false; }
  /// Returns the sites that may get files from this transfer.
  virtual std::set<SiteId> list_receivers() const { return {}; }

 protected:
  SiteContext& get_context() const { return context_; }
  Platform& get_platform() const { return context_.platform; }
  const View& get_view() const { return context_.membership.get_view(); }
  SiteId get_local_site() const { return context_.membership.get_local_process().site; }
  void send_payload(SiteId receiver, Payload payload) const {
    context_.send_payload(receiver, program_, std::move(payload));
  }

 private:
  SiteContext& context_;
  Uid program_;
  uint64_t id_;
};

}  // namespace neap::checkpoint
