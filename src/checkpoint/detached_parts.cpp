#include "checkpoint/detached_parts.h"

#include <ranges>

namespace neap::checkpoint {
namespace {

constexpr Duration kQueryInterval = std::chrono::milliseconds(250);
/// It counts from the view that shows the move, and can delay a leave.
constexpr Duration kQueryTimeout = std::chrono::seconds(2);

/// Returns the epoch of `shard` if this process is its primary.
std::optional<uint64_t> find_local_epoch(const Membership& membership, ShardId shard) {
  const auto entry = membership.get_view().shards.find(shard);
  return entry != membership.get_view().shards.end() && entry->second.primary == membership.get_local_process()
             ? std::optional(entry->second.epoch)
             : std::nullopt;
}

}  // namespace

void DetachedParts::add_part(std::unique_ptr<PartUpload> upload) {
  const Uid program = upload->program;
  const ShardId shard = upload->replica_range.shard;
  Entry& entry = entries_[{program, shard, upload->number}];
  entry = {.reply = {shard, upload->number, std::nullopt, upload->contents.get_byte_count()},
           .epoch = find_local_epoch(context_.membership, shard),
           .query_time = context_.platform.loop.get_time()};
  entry.upload = std::move(upload);
  entry.upload->is_urgent = true;  // A leave may wait for it.
  entry.upload->on_end = [this, program, &entry](std::optional<StoredObject> part) {
    entry.reply.part = std::move(part);
    send_reply(program, entry);
    entry.upload.reset();
  };
  if (!poll_timer_.is_pending()) {
    poll_timer_.start(kQueryInterval, [this] { poll_parts(); });
  }
}

void DetachedParts::handle_query(SiteId sender, const Uid& program, const PartQuery& query) {
  const auto found = entries_.find({program, query.shard, query.number});
  if (found == entries_.end()) {
    return context_.send_payload(sender, program, PartReply{query.shard, query.number});
  }
  Entry& entry = found->second;
  entry.query_time = context_.platform.loop.get_time();
  entry.last_sender = sender;
  if (!entry.upload) {
    return send_reply(program, entry);
  }
  entry.upload->is_complete = true;
  start_upload(*entry.upload);
}

void DetachedParts::start_upload(PartUpload& upload) {
  if (upload.is_complete && !upload.transfer) {
    start_upload_(upload);
  }
}

void DetachedParts::send_reply(const Uid& program, Entry& entry) const {
  if (entry.last_sender != kNoSite) {
    context_.send_payload(entry.last_sender, program, entry.reply);
    entry.is_reported = true;
  }
}

bool DetachedParts::has_unreported_part() const {
  return !std::ranges::all_of(std::views::values(entries_), &Entry::is_reported);
}

void DetachedParts::poll_parts() {
  const TimePoint now = context_.platform.loop.get_time();
  for (auto& [key, entry] : entries_) {
    if (entry.upload) {
      start_upload(*entry.upload);
    }
    if (entry.epoch && find_local_epoch(context_.membership, entry.reply.shard) == entry.epoch) {
      entry.query_time = now;
    }
  }
  std::erase_if(entries_, [now](const auto& entry) { return now - entry.second.query_time >= kQueryTimeout; });
  if (!entries_.empty()) {
    poll_timer_.start(kQueryInterval, [this] { poll_parts(); });
  }
}

PartRecovery::PartRecovery(SiteContext& context, const Uid& program, SiteId site, PartQuery query, Handler on_end)
    : Transfer(context, program), site_(site), query_(query), on_end_(std::move(on_end)) {
  send_query();
}

void PartRecovery::send_query() {
  if (!get_view().is_site_live(site_)) {
    return end_recovery({});
  }
  send_payload(site_, query_);
  timer_.start(kQueryInterval, [this] { send_query(); });
}

void PartRecovery::handle_payload(SiteId sender, const Payload& payload) {
  if (const auto* reply = std::get_if<PartReply>(&payload); reply != nullptr && sender == site_ && on_end_) {
    if (reply->shard == query_.shard && reply->number == query_.number) {
      end_recovery(*reply);
    }
  }
}

void PartRecovery::end_recovery(PartReply reply) {
  timer_.start({}, [on_end = std::exchange(on_end_, nullptr), reply = std::move(reply)]() mutable { on_end(reply); });
}

}  // namespace neap::checkpoint
