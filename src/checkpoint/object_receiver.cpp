#include "checkpoint/object_receiver.h"

namespace neap::checkpoint {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(5);

}  // namespace

ObjectReceiver::ObjectReceiver(SiteContext& context, const Uid& program, ProgramFiles& files, SiteId sender,
                               const StoreRequest& request, BlockMap local_blocks, DonorFinder find_donor,
                               Callback on_end)
    : ObjectDownload(context, program, {request.root, {sender}}),
      files_(files),
      lease_(std::make_shared<ProgramFiles::BlockLease>(files.lease_blocks())),
      sender_(sender),
      request_(request),
      local_blocks_(std::move(local_blocks)),
      find_donor_(std::move(find_donor)),
      on_end_(std::move(on_end)) {}

void ObjectReceiver::report_progress(const StoreRequest& request) {
  const TransferClass transfer_class = request.transfer_class;
  set_transfer_class(transfer_class);
  if (request.peers != shared_peers_ && !get_index().blocks.empty()) {
    share_download(shared_peers_ = request.peers, sender_);
  }
  move_pause_ =
      needs_source() ? get_context().pause_moves(TransferDirection::kIncoming, transfer_class, start_time_) : nullptr;
  const bool is_repetition = expiry_timer_.is_pending();
  start_expiry_timer();
  if (is_repetition && needs_source()) {
    local_blocks_.merge(get_context().collect_replica_blocks(request_.replica_range));  // A flush may have arrived.
  }
  if (is_repetition) {
    send_reply(is_waiting_for_source() ? StoreReply::State::kAwaitingBlocks : StoreReply::State::kFetching);
  }
}

bool ObjectReceiver::serve_block(SiteId requester, const BlockRequest& request) {
  const auto block = local_blocks_.find(request.block);
  if (block == local_blocks_.end() || !block->second.is_intact()) {
    return false;
  }
  get_context().send_block({requester, get_program(), request.block}, request.transfer_class, block->second);
  return true;
}

void ObjectReceiver::start_expiry_timer() {
  expiry_timer_.start(kRequestTimeout, [this] {
    request_.is_handover && !needs_source() ? start_expiry_timer() : end_request(StoreReply::State::kFetching);
  });
}

std::optional<Buffer> ObjectReceiver::take_local_block(const BlockId& block) {
  const auto entry = local_blocks_.extract(block);
  return entry ? std::optional(entry.mapped()) : std::nullopt;
}

bool ObjectReceiver::read_local_block(const BlockId& block, FileStore::ReadHandler on_read) {
  ProgramFiles* donor = find_donor_();
  if (donor == nullptr || !donor->has_block(block)) {
    return false;
  }
  donor->read_block(
      block, [token = std::weak_ptr(lease_), on_read = std::move(on_read)](std::optional<Buffer> contents) mutable {
        if (!token.expired()) {
          on_read(std::move(contents));
        }
      });
  get_platform().reach_fault_point("checkpoint.block_copied");
  return true;
}

FileStore::WriteHandler ObjectReceiver::make_write_handler(Callback on_synced) {
  return [this, token = std::weak_ptr(lease_), on_synced = std::move(on_synced)](const std::string& error) mutable {
    if (token.expired()) {
      return;
    }
    if (error.empty()) {
      return on_synced();
    }
    get_platform().logger.warn("another site must store a checkpoint of program {}: {}", format_uid(get_program()),
                               error);
    end_request(StoreReply::State::kRefused);
  };
}

void ObjectReceiver::handle_block(const BlockId& block, const Buffer& contents) {
  get_platform().trace.add_count("written_checkpoint_bytes", contents.size());
  files_.write_block(block, contents, make_write_handler([this, block] {
                       ++get_context().written_block_count;
                       finish_block(block);
                     }));
}

void ObjectReceiver::handle_end(bool is_complete) {
  if (!is_complete) {
    return end_request(StoreReply::State::kRefused);
  }
  files_.add_object(get_root(), request_.label, request_.replica_range, get_index(), make_write_handler([this] {
                      get_platform().reach_fault_point("checkpoint.object_synced");
                      end_request(StoreReply::State::kStored);
                    }));
}

void ObjectReceiver::send_reply(StoreReply::State state) const {
  send_payload(sender_, StoreReply{get_root(), request_.label.number, state, get_context().written_block_count});
}

void ObjectReceiver::end_request(StoreReply::State state) {
  send_reply(state);
  std::exchange(on_end_, nullptr)();
}

}  // namespace neap::checkpoint
