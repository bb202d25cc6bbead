#include "checkpoint/checkpoint_store.h"

#include <ranges>

#include "base/codec.h"
#include "base/overloaded.h"
#include "checkpoint/block_priority.h"
#include "checkpoint/file_removal.h"
#include "checkpoint/intervals.h"
#include "membership/program_homes.h"
#include "parameters/transfer.h"
#include "replication/shard_health.h"

namespace neap {
namespace {

using checkpoint::BlockReply;

constexpr Duration kHandoverQueryInterval = std::chrono::milliseconds(500);
constexpr Duration kEvacuationPollInterval = std::chrono::milliseconds(200);
/// The time for the first retention replies, which spare a leaver the copies of obsolete objects.
constexpr Duration kHandoverDelay = std::chrono::milliseconds(40);
/// A site may hold thousands of results, whose removal it normally learns of at once.
constexpr size_t kMaxResultQueryCount = 64;

class ObjectLoader final : public checkpoint::ObjectDownload {
 public:
  ObjectLoader(checkpoint::SiteContext& context, const Uid& program, const StoredObject& object,
               CheckpointStore::LoadHandler on_end)
      : ObjectDownload(context, program, object), on_end_(std::move(on_end)) {}

 private:
  bool may_have_moved() const override { return true; }

  void handle_block(const BlockId& block, const Buffer& contents) override {
    blocks_[block] = contents;
    finish_block(block);
  }

  void handle_end(bool is_complete) override {
    std::optional<Message> contents;
    if (is_complete) {
      contents = join_object(get_index(), std::exchange(blocks_, {}));
    }
    std::exchange(on_end_, nullptr)(contents && contents->is_intact() ? std::move(contents) : std::nullopt);
  }

  CheckpointStore::LoadHandler on_end_;
  checkpoint::BlockMap blocks_;
};

}  // namespace

CheckpointStore::CheckpointStore(Platform& platform, Membership& membership, Messenger& messenger,
                                 ReplicaScanner scan_replica)
    : context_{platform, membership, messenger, std::move(scan_replica)} {
  for (const std::string& text : platform.storage.get_file_store().list_files()) {
    if (const auto name = checkpoint::parse_file_name(text)) {
      open_program(name->program).add_existing_file(*name);
    }
  }
  messenger.set_message_handler(Service::kCheckpoint, [this](const ProcessId& sender, const Message& message) {
    handle_envelope(sender.site, decode<checkpoint::Envelope>(message));
  });
  membership.add_view_handler([this](const ViewChange& /*change*/) {
    // If a shard returns to this site, its next move may be delayed again.
    std::erase_if(move_due_times_, [this](const auto& entry) {
      const auto& shards = context_.membership.get_view().shards;
      const auto shard = shards.find(entry.first);
      return shard == shards.end() || shard->second.primary != context_.membership.get_local_process();
    });
    if (!evacuation_timer_.is_pending()) {
      poll_evacuation();
    }
  });
}

CheckpointStore::Handle CheckpointStore::store_object(const Uid& program, const Message& contents,
                                                      checkpoint::ObjectLabel label,
                                                      checkpoint::ReplicaRange replica_range,
                                                      checkpoint::UploadPolicy policy,
                                                      checkpoint::ObjectUpload::Handler on_end) {
  checkpoint::BlockMap blocks;
  const BlockId root = checkpoint::split_object(contents, blocks);
  policy.previous_holders = open_program(program).find_similar_holders(blocks);
  return std::make_unique<checkpoint::ObjectUpload>(context_, program, std::move(blocks),
                                                    checkpoint::StoreRequest{root, label, std::move(replica_range)},
                                                    std::move(policy), std::move(on_end));
}

void CheckpointStore::start_upload(checkpoint::PartUpload& upload) {
  upload.transfer = store_object(
      upload.program, upload.contents, {upload.number}, upload.replica_range, {[&upload] { return upload.is_urgent; }},
      [&upload](std::optional<StoredObject> part) { std::exchange(upload.on_end, nullptr)(std::move(part)); });
  context_.platform.reach_fault_point("checkpoint.upload_started");
}

CheckpointStore::Handle CheckpointStore::recover_part(const Uid& program, SiteId site, checkpoint::PartQuery query,
                                                      checkpoint::PartRecovery::Handler on_end) {
  return std::make_unique<checkpoint::PartRecovery>(context_, program, site, query, std::move(on_end));
}

bool CheckpointStore::has_object(uint64_t number) const {
  const auto has_label = [number](const auto& entry) { return entry.second.label.number == number; };
  return std::ranges::any_of(receivers_, [number](const auto& entry) { return std::get<3>(entry.first) == number; }) ||
         std::ranges::any_of(
             programs_, [&](const auto& entry) { return std::ranges::any_of(entry.second.list_objects(), has_label); });
}

bool CheckpointStore::may_delay_move(ShardId shard) {
  const TimePoint now = context_.platform.loop.get_time();
  std::erase_if(move_due_times_,
                [now](const auto& entry) { return now - entry.second > 3 * parameters::max_move_delay; });
  return now - move_due_times_.try_emplace(shard, now).first->second < parameters::max_move_delay;
}

bool CheckpointStore::is_shard_being_copied(ShardId shard) const {
  const View& view = context_.membership.get_view();
  const auto entry = view.shards.find(shard);
  const ShardHealth health = entry == view.shards.end() ? ShardHealth() : get_shard_health(view, entry->second);
  return health.is_under_replicated || health.is_moving;
}

CheckpointStore::Handle CheckpointStore::load_object(const Uid& program, const StoredObject& object,
                                                     LoadHandler on_end) {
  return std::make_unique<ObjectLoader>(context_, program, object, std::move(on_end));
}

CheckpointStore::Handle CheckpointStore::find_manifest(const Uid& program, checkpoint::ManifestSearch::Handler on_end) {
  return std::make_unique<checkpoint::ManifestSearch>(context_, program, std::move(on_end));
}

CheckpointStore::Handle CheckpointStore::remove_program(const Uid& program, std::set<SiteId> holders, Callback on_end) {
  return std::make_unique<checkpoint::FileRemoval>(context_, program, std::move(holders), std::move(on_end));
}

CheckpointStore::Handle CheckpointStore::find_shard_manifests(ShardId shard,
                                                              checkpoint::ManifestSearch::Handler on_end) {
  return std::make_unique<checkpoint::ManifestSearch>(context_, shard, std::move(on_end));
}

void CheckpointStore::send_shard_manifests(SiteId receiver, ShardId shard) {
  checkpoint::ShardManifestReply reply{shard};
  for (const auto& [program, files] : programs_) {
    if (get_home_shard(context_.membership.get_view(), program) == shard) {
      reply.manifests[program] = files.find_newest_manifest();
    }
  }
  context_.send_payload(receiver, {}, std::move(reply));
}

checkpoint::ProgramFiles& CheckpointStore::open_program(const Uid& program) {
  schedule_retention_queries();
  return programs_.try_emplace(program, context_.platform.storage.get_file_store(), program).first->second;
}

void CheckpointStore::send_retention_query(const Uid& program) {
  const View& view = context_.membership.get_view();
  if (const auto home = view.shards.find(get_home_shard(view, program)); home != view.shards.end()) {
    checkpoint::RetentionQuery query{view.number};
    for (const auto& [root, info] : programs_.at(program).list_objects()) {
      query.roots.insert(root);
    }
    context_.send_payload(home->second.primary.site, program, std::move(query));
  }
}

bool CheckpointStore::poll_handover(bool has_no_replicas) {
  const TimePoint now = context_.platform.loop.get_time();
  if (!is_leaving()) {
    (handover_ ? *handover_ : handover_.emplace(context_)).begin_leave();
    handover_start_time_ = now + kHandoverDelay;
  }
  if (!needs_file_handover(context_.membership.get_view())) {
    return has_no_replicas;
  }
  if (now >= handover_query_time_) {
    handover_query_time_ = now + kHandoverQueryInterval;
    for (const auto& [program, files] : programs_) {
      if (!files.get_retention().is_result) {
        send_retention_query(program);
      }
    }
  }
  if (now < handover_start_time_) {
    return false;
  }
  const auto [object_count, required_count, optional_end_time] = handover_->advance_copies(programs_);
  return has_no_replicas && required_count == 0 && !detached_parts_.has_unreported_part() &&
         std::ranges::none_of(std::views::values(receivers_), &checkpoint::ObjectReceiver::is_late) &&
         ((object_count == 0 && receivers_.empty()) || now >= optional_end_time);
}

void CheckpointStore::poll_evacuation() {
  const SiteInfo* local = context_.membership.get_view().find_site(context_.membership.get_local_process().site);
  if (is_leaving()) {
    return;
  }
  if (local == nullptr || !local->is_evacuating) {
    return handover_.reset();
  }
  (handover_ ? *handover_ : handover_.emplace(context_)).advance_copies(programs_);
  evacuation_timer_.start(kEvacuationPollInterval, [this] { poll_evacuation(); });
}

void CheckpointStore::schedule_retention_queries() {
  if (retention_timer_.is_pending()) {
    return;
  }
  retention_timer_.start(CheckpointIntervals(*context_.platform.limits).retention_query_interval, [this] {
    std::erase_if(programs_, [](const auto& entry) { return entry.second.is_unused(); });
    const Uid previous_result = last_queried_result_;
    size_t result_count = 0;
    for (const auto& [program, files] : programs_) {
      if (!files.get_retention().is_result) {
        send_retention_query(program);
      } else if (program > previous_result && ++result_count <= kMaxResultQueryCount) {
        send_retention_query(last_queried_result_ = program);
      }
      schedule_retention_queries();
    }
    if (result_count <= kMaxResultQueryCount) {
      last_queried_result_ = {};
    }
  });
}

void CheckpointStore::handle_envelope(SiteId sender, const checkpoint::Envelope& envelope) {
  const Uid& program = envelope.program;
  if (const auto* reply = std::get_if<BlockReply>(&envelope.payload)) {
    context_.block_requester.handle_reply({sender, program, reply->block});
  }
  std::visit(
      Overloaded{
          [&](const checkpoint::StoreRequest& request) { receive_object(sender, program, request); },
          [&](const checkpoint::BlockRequest& request) { serve_block(sender, program, request); },
          [&](const checkpoint::PartQuery& query) { detached_parts_.handle_query(sender, program, query); },
          [&](const checkpoint::HolderNotice& notice) { open_program(program).record_holders(notice); },
          [&](const checkpoint::BlockProbe& probe) {
            if (!context_.unsent_blocks.contains({sender, program, probe.block})) {
              context_.send_payload(sender, program, checkpoint::BlockNotQueued{probe.block, probe.request_number},
                                    checkpoint::get_block_priority(probe.block));
            }
          },
          [&](const checkpoint::BlockNotQueued& notice) {
            context_.block_requester.handle_unqueued_block({sender, program, notice.block}, notice.request_number);
          },
          [&](const checkpoint::RetentionQuery& query) {
            if (query.view_number <= context_.membership.get_view().number) {
              retention_handler_(sender, program, query.roots);
            }
          },
          [&](const checkpoint::RetentionReply& reply) { open_program(program).remove_unretained_files(reply); },
          [&](const checkpoint::ShardManifestQuery& query) {
            if (query.view_number <= context_.membership.get_view().number) {
              send_shard_manifests(sender, query.shard);
            }
          },
          [&](const checkpoint::ManifestQuery& /*query*/) {
            context_.send_payload(sender, program, open_program(program).find_newest_manifest());
          },
          [&](const auto& /*reply*/) {
            // A transfer ends only from a timer, so this removes none.
            for (const auto& [id, transfer] : context_.transfers) {
              if (transfer->get_program() == program) {
                transfer->handle_payload(sender, envelope.payload);
              }
            }
          }},
      envelope.payload);
}

checkpoint::ObjectReceiver::DonorFinder CheckpointStore::exchange_donor(const std::optional<Sha256Digest>& sharing_key,
                                                                        const Uid& program) {
  Uid donor = program;
  if (sharing_key) {
    std::erase_if(donors_, [this](const auto& entry) { return !programs_.contains(entry.second); });
    donor = std::exchange(donors_.try_emplace(*sharing_key, program).first->second, program);
  }
  return [this, donor] {
    const auto files = programs_.find(donor);
    return files == programs_.end() ? nullptr : &files->second;
  };
}

void CheckpointStore::receive_object(SiteId sender, const Uid& program, const checkpoint::StoreRequest& request) {
  if (context_.membership.get_view().find_site(sender) == nullptr) {
    return;  // The local view is behind, and the sender repeats its request.
  }
  const ReceiverKey key(program, sender, request.root, request.label.number);
  checkpoint::BlockMap local_blocks;
  checkpoint::ObjectReceiver::DonorFinder find_donor;
  if (!receivers_.contains(key)) {
    const auto has_same_object = [&](const auto& entry) {
      return std::get<Uid>(entry.first) == program && std::get<BlockId>(entry.first) == request.root;
    };
    if (is_leaving() || (request.is_handover && (open_program(program).list_objects().contains(request.root) ||
                                                 std::ranges::any_of(receivers_, has_same_object)))) {
      return context_.send_payload(
          sender, program,
          checkpoint::StoreReply{request.root, request.label.number, checkpoint::StoreReply::State::kRefused});
    }
    find_donor = exchange_donor(request.replica_range.sharing_key, program);
    local_blocks = context_.collect_replica_blocks(request.replica_range);
  }
  receivers_
      .try_emplace(key, context_, program, open_program(program), sender, request, std::move(local_blocks),
                   std::move(find_donor),
                   [this, key, is_handover = request.is_handover] {
                     if (is_handover) {
                       send_retention_query(std::get<Uid>(key));
                     }
                     receivers_.erase(key);
                   })
      .first->second.report_progress(request);
}

void CheckpointStore::serve_block(SiteId requester, const Uid& program, const checkpoint::BlockRequest& request) {
  const BlockId& block = request.block;
  const checkpoint::BlockTransferKey key{requester, program, block};
  if (const auto unsent = context_.unsent_blocks.find(key); unsent != context_.unsent_blocks.end()) {
    if (!is_pausable(unsent->second.transfer_class) || is_pausable(request.transfer_class)) {
      return;
    }
    context_.unsent_blocks.erase(unsent);
  }
  for (const auto& [id, transfer] : context_.transfers) {
    if (transfer->get_program() == program && transfer->serve_block(requester, request)) {
      return;
    }
  }
  if (checkpoint::ProgramFiles& files = open_program(program); files.has_block(block)) {
    context_.unsent_blocks[key] = {request.transfer_class};
    files.read_block(block, [this, key, request](std::optional<Buffer> contents) {
      if (!contents) {
        context_.platform.logger.warn("a checkpoint file of program {} is missing or has a checksum mismatch",
                                      format_uid(key.program));
      }
      context_.send_block(key, request.transfer_class, std::move(contents));
    });
  } else {
    context_.send_block(key, request.transfer_class, std::nullopt);
  }
}

}  // namespace neap
