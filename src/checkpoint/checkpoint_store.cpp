#include "checkpoint/checkpoint_store.h"

#include "base/codec.h"
#include "base/overloaded.h"
#include "checkpoint/intervals.h"
#include "membership/program_homes.h"

namespace neap {
namespace {

using checkpoint::BlockReply;

constexpr Duration kHandoverQueryInterval = std::chrono::milliseconds(500);

class ObjectLoader final : public checkpoint::ObjectDownload {
 public:
  ObjectLoader(checkpoint::SiteContext& context, const Uid& program, const StoredObject& object,
               CheckpointStore::LoadHandler on_end)
      : ObjectDownload(context, program, object), on_end_(std::move(on_end)) {}

 private:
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

CheckpointStore::CheckpointStore(Platform& platform, const Membership& membership, Messenger& messenger,
                                 ReplicaScanner scan_replica)
    : context_{platform, membership, messenger}, scan_replica_(std::move(scan_replica)) {
  for (const std::string& text : platform.storage.get_file_store().list_files()) {
    if (const auto name = checkpoint::parse_file_name(text)) {
      open_program(name->program).add_existing_file(*name);
    }
  }
  messenger.set_message_handler(Service::kCheckpoint, [this](const ProcessId& sender, const Message& message) {
    handle_envelope(sender.site, decode<checkpoint::Envelope>(message));
  });
}

CheckpointStore::Handle CheckpointStore::store_object(const Uid& program, const Message& contents,
                                                      checkpoint::ObjectLabel label,
                                                      checkpoint::ReplicaRange replica_range,
                                                      checkpoint::ObjectUpload::Handler on_end,
                                                      std::function<bool()> is_urgent) {
  return std::make_unique<checkpoint::ObjectUpload>(context_, program, contents, label, std::move(replica_range),
                                                    std::move(on_end), std::move(is_urgent));
}

bool CheckpointStore::may_delay_move(ShardId shard) {
  const TimePoint now = context_.platform.loop.get_time();
  std::erase_if(move_due_times_, [now](const auto& entry) { return now - entry.second > 3 * kMaxMoveDelay; });
  return now - move_due_times_.try_emplace(shard, now).first->second < kMaxMoveDelay;
}

CheckpointStore::Handle CheckpointStore::load_object(const Uid& program, const StoredObject& object,
                                                     LoadHandler on_end) {
  return std::make_unique<ObjectLoader>(context_, program, object, std::move(on_end));
}

CheckpointStore::Handle CheckpointStore::find_manifest(const Uid& program, checkpoint::ManifestSearch::Handler on_end) {
  return std::make_unique<checkpoint::ManifestSearch>(context_, program, std::move(on_end));
}

checkpoint::ProgramFiles& CheckpointStore::open_program(const Uid& program) {
  schedule_retention_queries();
  return programs_.try_emplace(program, context_.platform.storage.get_file_store(), program).first->second;
}

/// A relocated program is in the view until it is removed. Later queries would go to its first home, which is absent.
void CheckpointStore::release_removed_programs() {
  const View& view = context_.membership.get_view();
  const std::set<Uid> previous_programs = std::exchange(relocated_programs_, {});
  for (auto& [program, files] : programs_) {
    if (count_relocations(view, program) > 0) {
      relocated_programs_.insert(program);
    } else if (previous_programs.contains(program) && !find_program_home(view, program)) {
      files.remove_unretained_files({});
    }
  }
}

void CheckpointStore::send_retention_query(const Uid& program) {
  const View& view = context_.membership.get_view();
  if (const auto home = view.shards.find(get_home_shard(view, program)); home != view.shards.end()) {
    context_.send_payload(home->second.primary.site, program, checkpoint::RetentionQuery{view.number});
  }
}

bool CheckpointStore::poll_handover() {
  const TimePoint now = context_.platform.loop.get_time();
  handover_deadline_ = handover_deadline_.value_or(now + kMaxHandoverTime);
  const bool is_query_due = now >= handover_query_time_;
  bool is_complete = true;
  for (const auto& [program, files] : programs_) {
    const std::optional<ProgramHome> home = find_program_home(context_.membership.get_view(), program);
    if (home && home->is_running && !handed_over_programs_.contains(program)) {
      is_complete = false;
      if (is_query_due) {
        handover_query_time_ = now + kHandoverQueryInterval;
        send_retention_query(program);
      }
    }
  }
  return is_complete || now >= *handover_deadline_;
}

void CheckpointStore::schedule_retention_queries() {
  if (retention_timer_.is_pending()) {
    return;
  }
  retention_timer_.start(CheckpointIntervals(*context_.platform.limits).retention_query_interval, [this] {
    release_removed_programs();
    std::erase_if(programs_, [](const auto& entry) { return entry.second.is_unused(); });
    std::erase_if(handed_over_programs_, [this](const Uid& program) { return !programs_.contains(program); });
    for (const auto& [program, files] : programs_) {
      send_retention_query(program);
      schedule_retention_queries();
    }
  });
}

void CheckpointStore::handle_envelope(SiteId sender, const checkpoint::Envelope& envelope) {
  const Uid& program = envelope.program;
  if (const auto* reply = std::get_if<BlockReply>(&envelope.payload)) {
    context_.block_window.handle_reply({sender, program, reply->block});
  }
  std::visit(Overloaded{[&](const checkpoint::StoreRequest& request) { receive_object(sender, program, request); },
                        [&](const checkpoint::BlockRequest& request) { serve_block(sender, program, request.block); },
                        [&](const checkpoint::BlockProbe& probe) {
                          if (!context_.unsent_blocks.contains({sender, program, probe.block})) {
                            context_.send_payload(sender, program, checkpoint::BlockNotQueued{probe.block},
                                                  Priority::kBackground);
                          }
                        },
                        [&](const checkpoint::BlockNotQueued& notice) {
                          context_.block_window.handle_unqueued_block({sender, program, notice.block});
                        },
                        [&](const checkpoint::RetentionQuery& query) {
                          if (query.view_number <= context_.membership.get_view().number) {
                            retention_handler_(sender, program);
                          }
                        },
                        [&](const checkpoint::RetentionReply& reply) {
                          open_program(program).remove_unretained_files(reply);
                          if (reply.permits_leave) {
                            handed_over_programs_.insert(program);
                          } else {
                            handed_over_programs_.erase(program);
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

void CheckpointStore::receive_object(SiteId sender, const Uid& program, const checkpoint::StoreRequest& request) {
  if (context_.membership.get_view().find_site(sender) == nullptr) {
    return;  // The local view is behind, and the sender repeats its request.
  }
  const ReceiverKey key(program, sender, request.root, request.label.number);
  checkpoint::BlockMap local_blocks;
  if (!receivers_.contains(key)) {
    scan_replica_(request.replica_range, [&local_blocks](std::string_view /*key*/, const Message& value) {
      for (const Buffer& attachment : value.attachments) {
        for (const Buffer& block : checkpoint::slice_buffer(attachment)) {
          local_blocks.emplace(checkpoint::compute_block_id(block), block);
        }
      }
    });
  }
  receivers_
      .try_emplace(key, context_, program, open_program(program), sender, request, std::move(local_blocks),
                   [this, key] { receivers_.erase(key); })
      .first->second.report_progress();
}

void CheckpointStore::serve_block(SiteId requester, const Uid& program, const BlockId& block) {
  const checkpoint::BlockTransferKey key{requester, program, block};
  if (context_.unsent_blocks.contains(key)) {
    return;
  }
  for (const auto& [id, transfer] : context_.transfers) {
    if (transfer->get_program() == program && transfer->serve_block(requester, block)) {
      return;
    }
  }
  if (checkpoint::ProgramFiles& files = open_program(program); files.has_block(block)) {
    context_.unsent_blocks.try_emplace(key);
    files.read_block(block, [this, key](std::optional<Buffer> contents) {
      if (!contents) {
        context_.platform.logger.warn("a checkpoint file of program {} is missing or has a checksum mismatch",
                                      format_uid(key.program));
      }
      context_.send_block(key, std::move(contents));
    });
  } else {
    context_.send_block(key, std::nullopt);
  }
}

}  // namespace neap
