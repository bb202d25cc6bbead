#include "repetition/remote_group.h"

#include "base/overloaded.h"
#include "repetition/protocol.h"
#include "repetition/repetition_queue.h"

namespace neap {
namespace {

using namespace repetition;

/// Leaves room for the messenger's headers.
constexpr size_t kMaxDataBytes = kMaxMessageBytes / 2;
constexpr size_t kMaxServedGroupCount = 64;
/// A server drops a group after this long without progress, since its client's GroupEnd may have been lost.
constexpr Duration kIdleTimeout = std::chrono::seconds(20);

}  // namespace

Message GroupChannel::encode_content(GroupContent content) const {
  return encode(Envelope{.request_id = group_id_, .is_from_server = is_server_, .content = std::move(content)});
}

void GroupChannel::send_control(GroupContent content) const {
  messenger_.send_message(peer_, Service::kRetry, Priority::kControl, encode_content(std::move(content)));
}

bool GroupChannel::send_data(GroupContent content, Priority priority) {
  Message message = encode_content(std::move(content));
  if (message.get_byte_count() > kMaxDataBytes || !message.is_intact()) {
    return false;
  }
  if (priority == Priority::kBackground) {
    background_messages_.push_back(std::move(message));
  } else {
    bulk_messages_.push_back(std::move(message));
  }
  send_queued_messages();
  return true;
}

void GroupChannel::start_sending() {
  is_started_ = true;
  send_queued_messages();
}

void GroupChannel::send_queued_messages() {
  if (!is_started_) {
    return;
  }
  for (Message& message : std::exchange(bulk_messages_, {})) {
    messenger_.send_message(peer_, Service::kRetry, Priority::kBulk, std::move(message));
  }
  while (!pending_send_ && !background_messages_.empty()) {
    const TransferRequest request{TransferDirection::kOutgoing, TransferClass::kAwaited, peer_,
                                  background_messages_.front().get_byte_count()};
    pending_send_ = messenger_.schedule_transfer(request, [this] {
      messenger_.send_message(peer_, Service::kRetry, Priority::kBackground, std::move(background_messages_.front()));
      background_messages_.pop_front();
      if (std::exchange(pending_send_, nullptr)) {
        send_queued_messages();
      }
    });
  }
}

RemoteGroupService::ServedGroup::ServedGroup(RemoteGroupService& service, const Key& key, GroupOpening opening)
    : channel(service.messenger_, key.first, key.second, /*is_server=*/true),
      group(service.queue_,
            {.attempt = opening.attempt,
             .module_digest = opening.module_digest,
             .microthread_names = std::move(opening.microthread_names),
             .core_share = opening.core_share},
            std::bind_front(&RemoteGroupService::handle_outcome, &service, key)),
      returned_ids(std::move(opening.returned_ids)),
      idle_timer(service.platform_.loop) {
  channel.start_sending();
}

RemoteGroupService::RemoteGroupService(Platform& platform, Membership& membership, Messenger& messenger,
                                       RepetitionQueue& queue)
    : platform_(platform), membership_(membership), messenger_(messenger), queue_(queue) {
  membership.add_view_handler([this](const ViewChange& /*change*/) { handle_view_change(); });
}

void RemoteGroupService::handle_view_change() {
  const View& view = membership_.get_view();
  for (auto next = served_groups_.begin(); next != served_groups_.end();) {
    if (const Key key = next++->first;
        !view.is_site_live(key.first) || !is_working_site(view, membership_.get_local_process().site)) {
      end_group(key);
    }
  }
  for (const auto& [id, group] : client_groups_) {
    if (!is_working_site(view, group->server_)) {
      group->fail_group();
    }
  }
}

void RemoteGroupService::handle_message(const ProcessId& sender, uint64_t group_id, bool is_from_server,
                                        GroupContent content) {
  const Key key{sender.site, group_id};
  if (is_from_server) {
    if (const auto client = client_groups_.find(group_id); client != client_groups_.end()) {
      client->second->handle_server_message(std::move(content));
    }
  } else if (auto* opening = std::get_if<GroupOpening>(&content); opening != nullptr && may_serve_group(*opening)) {
    served_groups_.try_emplace(key, *this, key, std::move(*opening));
    platform_.reach_fault_point("remote_group.opened");
    advance_group(key);
  } else if (std::holds_alternative<GroupEnd>(content)) {
    served_groups_.erase(key);
  } else if (served_groups_.contains(key)) {
    handle_client_message(key, std::move(content));
  } else {
    end_group(key);
  }
}

bool RemoteGroupService::may_serve_group(const GroupOpening& opening) const {
  return is_working_site(membership_.get_view(), membership_.get_local_process().site) &&
         served_groups_.size() < kMaxServedGroupCount && !platform_.is_under_memory_pressure() &&
         (!opening.is_exclusive || queue_.get_groups(RepetitionPurpose::kReplay).empty());
}

void RemoteGroupService::handle_client_message(const Key& key, GroupContent content) {
  ServedGroup& served = served_groups_.at(key);
  const auto retain_body = [&served](BodyId id) {
    if (served.retained_ids.insert(id).second) {
      served.group.retain_body(id);
    }
  };
  std::visit(
      Overloaded{[&](GroupBody& body) {
                   messenger_.record_transfer(TransferDirection::kIncoming, TransferClass::kAwaited, body.body.size());
                   retain_body(body.id);
                   served.group.supply_body(body.id, body.body);
                   ++served.progress.body_count;
                   advance_group(key);
                 },
                 [&](GroupTask& task) {
                   std::ranges::for_each(task.retained_ids, retain_body);
                   served.group.add_repetition({std::move(task.inputs), task.expected_digest, task.first_output_id});
                   for (const BodyId id : task.released_ids) {
                     if (served.retained_ids.erase(id) > 0) {
                       served.group.release_body(id);
                     }
                   }
                 },
                 [&](GroupHandover& handover) {
                   served.handover = handover;
                   advance_group(key);
                 },
                 [&](auto& /*content*/) { end_group(key); }},
      content);
}

void RemoteGroupService::handle_outcome(const Key& key, RepetitionOutcome outcome) {
  ServedGroup& served = served_groups_.at(key);
  if (!outcome.is_match()) {
    platform_.reach_fault_point("remote_group.task_failed");
    return end_group(key);
  }
  const BodyId first_id = outcome.repetition.first_output_id;
  if (const auto returned = served.returned_ids.lower_bound(first_id);
      returned != served.returned_ids.end() && *returned < first_id + list_output_bodies(outcome.result).size() &&
      !served.channel.send_data(GroupResult{first_id, encode(outcome.result)}, Priority::kBackground)) {
    return end_group(key);
  }
  ++served.progress.task_count;
  platform_.reach_fault_point("remote_group.task_repeated");
  advance_group(key);
}

void RemoteGroupService::advance_group(const Key& key) {
  ServedGroup& served = served_groups_.at(key);
  if (const Buffer* body = served.handover ? served.group.find_body(served.handover->id) : nullptr) {
    served.progress.is_handed_over = on_handover_ && on_handover_(*served.handover, *body);
    served.channel.send_control(served.progress);
    return end_group(key);
  }
  served.channel.send_control(served.progress);
  served.idle_timer.start(kIdleTimeout, [this, key] { end_group(Key(key)); });
}

void RemoteGroupService::end_group(const Key& key) {
  GroupChannel(messenger_, key.first, key.second, /*is_server=*/true).send_control(GroupEnd{});
  served_groups_.erase(Key(key));
}

RemoteGroup::RemoteGroup(RemoteGroupService& service, SiteId server, GroupOpening opening, Callback on_change)
    : service_(service), server_(server), on_change_(std::make_shared<Callback>(std::move(on_change))) {
  service_.client_groups_[id_] = this;
  channel_.send_control(std::move(opening));
  restart_timer();
}

RemoteGroup::~RemoteGroup() {
  service_.client_groups_.erase(id_);
  if (!progress_.is_handed_over) {
    channel_.send_control(GroupEnd{});
  }
}

void RemoteGroup::send_body(BodyId id, const Buffer& body, Priority priority) {
  ++sent_body_count_;
  send_data(GroupBody{id, body}, priority);
}

void RemoteGroup::send_task(GroupTask task, Priority priority) {
  ++sent_task_count_;
  send_data(std::move(task), priority);
}

void RemoteGroup::send_handover(const GroupHandover& handover) { send_data(handover, Priority::kBulk); }

void RemoteGroup::send_data(GroupContent content, Priority priority) {
  if (!has_failed_ && !channel_.send_data(std::move(content), priority)) {
    fail_group();
  }
}

void RemoteGroup::set_timeout(Duration timeout) {
  timeout_ = timeout;
  if (!has_failed_) {
    restart_timer();
  }
}

void RemoteGroup::fail_group() {
  if (!progress_.is_handed_over && !std::exchange(has_failed_, true)) {
    service_.platform_.reach_fault_point("remote_group.failed");
    timer_.start({}, [on_change = on_change_] { (*on_change)(); });
  }
}

void RemoteGroup::restart_timer() {
  timer_.start(timeout_, [this] { fail_group(); });
}

void RemoteGroup::handle_server_message(GroupContent content) {
  if (has_failed_) {
    return;
  }
  if (const auto* progress = std::get_if<GroupProgress>(&content)) {
    // An interruption may reorder messages.
    progress_ = {std::max(progress_.body_count, progress->body_count),
                 std::max(progress_.task_count, progress->task_count),
                 progress_.is_handed_over || progress->is_handed_over};
    channel_.start_sending();
  } else if (auto* result = std::get_if<GroupResult>(&content)) {
    results_.push_back(std::move(*result));
  } else {
    return fail_group();
  }
  restart_timer();
  const std::shared_ptr<Callback> on_change = on_change_;
  (*on_change)();
}

}  // namespace neap
