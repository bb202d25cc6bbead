#include "replication/body_stream.h"

#include <algorithm>
#include <ranges>

#include "base/codec.h"
#include "parameters/replication.h"
#include "replication/shard_health.h"

namespace neap::replication {
namespace {

constexpr Duration kClassPollInterval = std::chrono::milliseconds(100);

}  // namespace

BodyHandle BodySender::add_body(const Buffer& buffer, uint64_t ReplicationCounters::*sent_bytes_counter,
                                BodyPriority priority) {
  BodyHandle handle(new Body{next_id_++, buffer, sent_bytes_counter, priority},
                    [this](Body* body) { release_body(*std::unique_ptr<Body>(body)); });
  (priority == BodyPriority::kUrgent ? urgent_bodies_ : ordinary_bodies_).emplace_back(handle);
  return handle;
}

BodyHandle BodySender::take_unsent_body() {
  while (!urgent_bodies_.empty() || !ordinary_bodies_.empty()) {
    const bool is_overtaking =
        !urgent_bodies_.empty() && !ordinary_bodies_.empty() && overtaking_bytes_ < parameters::max_overtaking_bytes;
    auto& queue = is_overtaking || ordinary_bodies_.empty() ? urgent_bodies_ : ordinary_bodies_;
    BodyHandle body = queue.front().lock();
    queue.pop_front();
    if (body) {
      const size_t byte_count = body->buffer.size();
      overtaking_bytes_ =
          is_overtaking ? overtaking_bytes_ + byte_count : overtaking_bytes_ - std::min(overtaking_bytes_, byte_count);
      return body;
    }
  }
  return nullptr;
}

void BodySender::release_body(const Body& body) {
  if (body.is_sent) {
    released_ids_.push_back(body.id);
  }
  if (const auto entry = held_bodies_.find(make_key(body.buffer));
      entry != held_bodies_.end() && entry->second.expired()) {
    held_bodies_.erase(entry);
  }
}

BodyHandle BodySender::find_held_body(const Buffer& buffer) const {
  const auto entry = held_bodies_.find(make_key(buffer));
  return entry != held_bodies_.end() ? entry->second.lock() : nullptr;
}

bool BodySender::are_bodies_held(std::span<const BodyHandle> bodies) {
  // Bodies are acknowledged in order, so a search from the end fails at once.
  return std::all_of(bodies.rbegin(), bodies.rend(), [](const BodyHandle& body) { return body->is_held; });
}

TransferClass BodySender::select_transfer_class() const {
  const View& view = context_.get_view();
  const ShardConfig& config = context_.get_config();
  const auto is_leaving = [&view](const ProcessId& replica) {
    return view.has_process(replica) && view.sites.at(replica.site).state == SiteState::kLeaving;
  };
  if (get_shard_health(view, config).is_under_replicated) {
    return TransferClass::kReplica;
  }
  const auto has_urgent_body = [](const std::vector<std::weak_ptr<Body>>& bodies) {
    return std::ranges::any_of(bodies, [](const std::weak_ptr<Body>& body) {
      return !body.expired() && body.lock()->priority == BodyPriority::kUrgent;
    });
  };
  if (!urgent_bodies_.empty() || std::ranges::any_of(sent_bodies_, has_urgent_body)) {
    return TransferClass::kAwaited;
  }
  const bool is_candidate = follower_ != config.backup;
  if (is_leaving(config.primary) || is_leaving(config.backup)) {
    return is_candidate ? TransferClass::kLeaveCopy : TransferClass::kAwaited;
  }
  return is_candidate ? TransferClass::kPausableCopy : TransferClass::kUrgentCopy;
}

void BodySender::send_bodies() {
  if (urgent_bodies_.empty() && ordinary_bodies_.empty() && released_ids_.empty() && window_.is_empty()) {
    return;
  }
  const TransferClass transfer_class = select_transfer_class();
  window_.set_transfer_class(transfer_class);
  if (is_pausable(transfer_class)) {
    // A paused stream gets no receipt, and a crash may make it a repair.
    class_timer_.start(kClassPollInterval, [this] { send_bodies(); });
  }
  // A second entry keeps the link busy while the receipt for a body larger than the window returns.
  while (window_.get_queued_bytes() < parameters::body_window_bytes || sent_bodies_.size() < 2) {
    BodyEntry entry{.released_ids = std::exchange(released_ids_, {}), .transfer_class = transfer_class};
    std::vector<std::weak_ptr<Body>> bodies;
    for (size_t entry_bytes = 0; entry_bytes < kEntryBytes / 2;) {
      const BodyHandle body = take_unsent_body();
      if (!body) {
        break;
      }
      body->is_sent = true;
      entry_bytes += body->buffer.size();
      context_.get_counters().*body->sent_bytes_counter += body->buffer.size();
      entry.bodies.emplace_back(body->id, body->buffer);
      bodies.emplace_back(body);
    }
    if (entry.bodies.empty() && entry.released_ids.empty()) {
      return;
    }
    sent_bodies_.push_back(std::move(bodies));
    window_.append_entry(encode(entry));
    window_.send_entries();
    context_.get_platform().reach_fault_point("replication.bodies_sent");
  }
}

void BodySender::handle_receipt(const Receipt& receipt) {
  window_.handle_receipt(receipt);
  for (; sent_bodies_.size() > window_.get_appended_count() - window_.get_acknowledged_count();
       sent_bodies_.pop_front()) {
    for (const std::weak_ptr<Body>& sent_body : sent_bodies_.front()) {
      if (const BodyHandle body = sent_body.lock()) {
        body->is_held = true;
        held_bodies_[make_key(body->buffer)] = body;
      }
    }
  }
}

Receipt BodyReceiver::handle_segment(const Segment& segment) noexcept {
  for (const Message& message : window_.accept_entries(segment)) {
    const auto entry = decode<BodyEntry>(message);
    context_.get_messenger().record_transfer(TransferDirection::kIncoming, entry.transfer_class,
                                             message.get_byte_count());
    bodies_.insert(entry.bodies.begin(), entry.bodies.end());
    for (const uint64_t id : entry.released_ids) {
      bodies_.erase(id);
    }
  }
  window_.acknowledged_count = window_.received_count;
  return window_.answer_segment(segment);
}

std::vector<Buffer> BodyReceiver::list_bodies() const {
  const auto bodies = std::views::values(bodies_);
  return {bodies.begin(), bodies.end()};
}

bool BodyReceiver::resolve_references(LogPart& part) const {
  for (const auto& [change_index, attachment_index, body_id] : part.references) {
    const auto body = bodies_.find(body_id);
    if (body == bodies_.end()) {
      return false;
    }
    part.changes.at(change_index).mutation.value.attachments.at(attachment_index) = body->second;
  }
  return true;
}

}  // namespace neap::replication
