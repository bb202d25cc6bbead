#include "execution/work_shard_follower.h"

#include "execution/shard_attempt.h"
#include "program/run_role.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

/// A confirmation is lost only with its connection.
constexpr Duration kResendInterval = 500ms;
/// Leaves time for the repair of damaged records.
constexpr Duration kReplacementDelay = 1s;

}  // namespace

WorkShardFollower::WorkShardFollower(Platform& platform, SiteId local_site, TaskDispatcher& dispatcher,
                                     FollowedShard& shard)
    : context_{platform, local_site, dispatcher, shard, [this] { schedule_confirmation(); }} {
  shard.scan_records({}, [this](std::string_view key, const Message& /*value*/) { detect_attempt(key); });
  WorkShardFollower::handle_batch_applied();
}

void WorkShardFollower::detect_attempt(std::string_view key) {
  if (is_attempt_table_key(key, kLoggedTaskKeyByte)) {
    if (const auto id = read_key_part<AttemptId>(key, 1); has_active_backup(id)) {
      new_attempts_.insert(id);
    }
  }
}

void WorkShardFollower::handle_mutation(const Mutation& mutation) {
  const std::string_view key = mutation.key;
  if (key.size() <= kAttemptKeyBytes && mutation.kind == Mutation::Kind::kErasePrefix) {
    const auto is_erased = [key](const AttemptId& id) { return make_attempt_key_prefix(id).starts_with(key); };
    std::erase_if(attempts_, [&](const auto& entry) { return is_erased(entry.first); });
    std::erase_if(new_attempts_, is_erased);
  } else if (key.size() > kAttemptKeyBytes && key.starts_with(kAttemptKeyPrefix)) {
    if (const auto entry = attempts_.find(read_key_part<AttemptId>(key, 1)); entry != attempts_.end()) {
      entry->second.handle_mutation(mutation.kind, key.substr(kAttemptKeyBytes), mutation.value);
    } else if (mutation.kind == Mutation::Kind::kPut) {
      detect_attempt(key);
    }
  }
}

void WorkShardFollower::handle_batch_applied() {
  for (auto& [id, attempt] : attempts_) {
    attempt.handle_batch_applied();
    if (attempt.is_invalid()) {
      schedule_confirmation();
    }
  }
  for (const AttemptId& id : std::exchange(new_attempts_, {})) {
    attempts_.try_emplace(id, context_, id);
  }
}

std::optional<Message> WorkShardFollower::find_derived_value(const std::string& key) const {
  const auto attempt = attempts_.find(read_key_part<AttemptId>(key, 1));
  const Buffer* body = attempt == attempts_.end()
                           ? nullptr
                           : attempt->second.find_output(read_key_part<BodyId>(key, kAttemptKeyBytes + 1));
  return body == nullptr ? std::nullopt : std::optional(encode(*body));
}

RepeatedLogs WorkShardFollower::get_repeated_logs() const {
  RepeatedLogs logs;
  for (const auto& [id, attempt] : attempts_) {
    logs[id] = attempt.get_repeated_log();
  }
  return logs;
}

void WorkShardFollower::schedule_confirmation() {
  if (!send_timer_.is_pending()) {
    send_timer_.start({}, [this] { send_confirmation(); });
  }
}

void WorkShardFollower::send_confirmation() {
  ShardConfirmation confirmation;
  for (const auto& [id, attempt] : attempts_) {
    if (attempt.is_invalid() && !replacement_timer_.is_pending()) {
      replacement_timer_.start(kReplacementDelay, [this] { replace_invalid_attempts(); });
    } else if (!attempt.is_invalid() && attempt.has_logged_tasks()) {
      confirmation[id] = attempt.get_confirmation();
    }
  }
  context_.shard.send_confirmation(encode(confirmation));
  if (!confirmation.empty()) {
    resend_timer_.start(kResendInterval, [this] { send_confirmation(); });
  }
}

void WorkShardFollower::replace_invalid_attempts() {
  for (const auto& [id, attempt] : attempts_) {
    if (attempt.is_invalid()) {
      new_attempts_.insert(id);
    }
  }
  std::erase_if(attempts_, [](const auto& entry) { return entry.second.is_invalid(); });
  handle_batch_applied();
}

}  // namespace neap
