#include "replication/prefetcher.h"

#include "replication/shard_health.h"

namespace neap::replication {
namespace {

constexpr Duration kPassInterval = std::chrono::milliseconds(100);

}  // namespace

PrefetchReply answer_prefetch_request(const ReplicaStore& store, const PrefetchRequest& request) {
  PrefetchReply reply{request.request_id, {}, store.get_generation()};
  const VersionedRecords& records = store.get_records();
  size_t reply_bytes = 0;
  for (auto entry = records.upper_bound(request.previous_key); entry != records.end() && reply_bytes < kReplyBytes;
       ++entry) {
    if (const auto& [key, record] = *entry;
        record.generation >= request.min_generation && !record.value.attachments.empty() && record.value.is_intact()) {
      reply.changes.push_back({{Mutation::Kind::kPut, key, record.value}, record.version});
      reply_bytes += record.value.get_byte_count();
    }
  }
  return reply;
}

void Prefetcher::handle_view_change() {
  const ShardConfig& config = context_.get_config();
  const SiteId site = context_.get_local_process().site;
  if (config.has_holder(site) || (site != config.target_primary && site != config.target_backup)) {
    take_records();
    source_ = kNoSite;
  } else if ((source_ == kNoSite || source_ == config.primary.site) && site == config.target_backup &&
             !config.has_holder(config.target_primary) && config.byte_count > 0 &&
             is_process_live(context_.get_view(), config.backup)) {
    // After a swap, the old source's link carries the catch-up of the other target.
    source_ = config.backup.site;
    min_generation_ = 0;
    request_records();
  } else if (const SiteInfo* primary = context_.get_view().find_site(config.primary.site);
             source_ == kNoSite && config.target_primary == config.backup.site &&
             config.kind == ShardKind::kRecomputable && config.byte_count > 0 && primary != nullptr &&
             primary->state == SiteState::kLeaving) {
    source_ = config.backup.site;
    min_generation_ = UINT64_MAX;  // Older records are mostly those of anchors that leave the shard now.
    request_records();
  }
}

void Prefetcher::request_records() {
  if (!context_.get_platform().get_memory_usage().is_full) {
    request_id_ = context_.allocate_stream_id();
    context_.send_payload(source_, context_.get_id(), Priority::kControl,
                          PrefetchRequest{request_id_, last_key_, min_generation_});
  }
}

void Prefetcher::handle_reply(const PrefetchReply& reply) {
  if (reply.request_id != request_id_) {
    return;
  }
  pass_generation_ = last_key_.empty() ? reply.generation : pass_generation_;
  if (reply.changes.empty()) {
    if (min_generation_ > 0) {
      last_key_.clear();
      min_generation_ = pass_generation_ + 1;
      pass_timer_.start(kPassInterval, [this] { request_records(); });
    }
    return;
  }
  for (const Change& change : reply.changes) {
    records_[change.mutation.key] = {change.version, change.mutation.value};
  }
  last_key_ = reply.changes.back().mutation.key;
  request_records();
  context_.get_platform().reach_fault_point("replication.records_prefetched");
}

VersionedRecords Prefetcher::take_records() {
  request_id_ = 0;
  pass_timer_.cancel();
  last_key_.clear();
  return std::exchange(records_, {});
}

}  // namespace neap::replication
