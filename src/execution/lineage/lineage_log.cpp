#include "execution/lineage/lineage_log.h"

#include "base/injected_defect.h"
#include "parameters/active_backups.h"

namespace neap {
namespace {

using State = BodyTable::State;

constexpr uint64_t kMaxInputBudget = 2 * uint64_t{abi::kMaxItemBytes};
/// A flush above SiteLimits::max_unstaged_move_bytes has parts of this fraction of that size.
constexpr size_t kFlushPartDivisor = 4;
constexpr size_t kMaxLoggedTaskBytes = size_t{4} << 20U;
/// Tasks run on while a shard has no backup and cuts no batch. Past this size they are not logged until the next one.
constexpr uint64_t kMaxUncollectedInputBytes = uint64_t{64} << 20U;

/// The generations of an active backup are short, so a body that tasks have read is retained for at least this long.
constexpr Duration kMinReadRetentionTime = std::chrono::seconds(10);

/// Returns an upper bound for the size of `record` once its large attachments are references.
uint64_t count_record_bytes(const Message& record, const SiteLimits& limits) {
  uint64_t byte_count = record.header.size();
  for (const Buffer& input : record.attachments) {
    byte_count += std::min(input.size(), limits.min_body_bytes);
  }
  return byte_count;
}

bool is_rewritten(const ItemSnapshot& item) { return item.exists && is_write(item.access.mode); }

}  // namespace

LineageLog::LineageLog(Platform& platform, Shard& shard, const std::string& key_prefix, const RecordMap& records,
                       std::span<const Message> sent_messages, LagThrottle* lag_throttle)
    : platform_(platform),
      shard_(shard),
      task_key_prefix_(key_prefix + kLoggedTaskKeyByte),
      release_key_prefix_(key_prefix + kReleaseKeyByte),
      bodies_(key_prefix + kBodyKeyByte),
      next_id_(platform.loop.generate_random() / 2 + 1),
      age_timer_(platform.loop),
      staging_timer_(platform.loop) {
  std::vector<LogKey> log_keys;
  for (const auto& [key, value] : select_records(records, key_prefix)) {
    const char table = key.at(key_prefix.size());
    if (table == kBodyKeyByte) {
      const auto body = decode<Buffer>(value);
      bodies_.retain_body(body.get_tag(), body, State::kCollected);
      generation_.input_ids.push_back(body.get_tag());
    } else if (table == kLoggedTaskKeyByte) {
      log_keys.push_back(read_key_part<LogKey>(key, task_key_prefix_.size()));
    }
  }
  std::ranges::sort(log_keys);
  if (!log_keys.empty()) {
    oldest_generation_number_ = log_keys.front().generation;
    generation_.number = log_keys.back().generation + 1;
  }
  if (lag_throttle != nullptr) {
    mode_ = Mode::kLogging;
    window_.emplace(*lag_throttle);
    for (const LogKey& key : log_keys) {
      window_->add_task(key, 0);
    }
    if (NEAP_HAS_DEFECT("inherited_log_trusted")) {
      window_->set_positions(window_->get_last_position(), window_->get_last_position());
    }
  }
  for (const auto& [key, value] : select_records(records, key_prefix)) {
    for (const Buffer& body : value.attachments) {
      if (body.get_tag() != 0 && key.at(key_prefix.size()) != kBodyKeyByte) {
        bodies_.retain_body(body.get_tag(), body, State::kDerived);
        body_ids_by_key_[key].push_back(body.get_tag());
      }
    }
  }
  for (const Message& message : sent_messages) {
    for (const Buffer& body : message.attachments) {
      if (body.get_tag() != 0) {
        bodies_.retain_body(body.get_tag(), body, State::kDerived);
        sent_bytes_ += body.size();
      }
    }
  }
  generation_.is_overdue = !log_keys.empty() || !generation_.input_ids.empty();
  if (generation_.is_overdue) {
    shard_.mark_changed();
  }
}

bool LineageLog::is_worth_logging(std::span<Buffer* const> outputs, Duration run_time) const {
  const uint64_t output_bytes = count_body_bytes(outputs);
  return is_logging() && uncollected_input_bytes_ < kMaxUncollectedInputBytes &&
         output_bytes >= platform_.limits->min_lineage_bytes &&
         run_time <
             platform_.dilate_time(platform_.limits->flush_run_time_per_byte) * static_cast<int64_t>(output_bytes);
}

bool LineageLog::reserve_input_budget(const TaskInputs& inputs, const Message& record, uint64_t new_bytes,
                                      uint64_t output_bytes) {
  // The log retains inputs. A site that is short of memory accepts that only to avoid shipping an item in each round.
  if (platform_.is_under_memory_pressure() && std::ranges::none_of(inputs.task.items, is_rewritten) &&
      std::ranges::none_of(inputs.requested_items, is_rewritten)) {
    return false;
  }
  input_budget_ = std::min(input_budget_ + output_bytes / 2, kMaxInputBudget);
  if (new_bytes > input_budget_ || count_record_bytes(record, *platform_.limits) > kMaxLoggedTaskBytes) {
    return false;
  }
  input_budget_ -= new_bytes;
  return true;
}

bool LineageLog::log_task(const TaskInputs& inputs, const TaskResult& result, std::span<Buffer* const> outputs,
                          SiteId origin, SiteId local_site) {
  const uint64_t result_digest = compute_result_digest(result);
  Message record = encode_task_inputs(inputs, result);
  uint64_t new_bytes = record.header.size();
  uint64_t borrowed_bytes = 0;
  for (const Buffer& input : record.attachments) {
    if (!is_derivable(input) && !bodies_.find_body(input)) {
      new_bytes += input.size();
      borrowed_bytes += shard_.is_borrowed({}, input) ? input.size() : 0;
    }
  }
  // The next steps of a stencil read the same inputs, so those pay for themselves, however large they are.
  uint64_t recurring_bytes = 0;
  for (const ItemSnapshot& item : inputs.task.items) {
    if (item.access.item.kind == ItemKind::kInput && !result.keyed_tokens.empty()) {
      has_read_input_ = true;
      recurring_bytes += bodies_.find_body(item.body) ? 0 : item.body.size();
    }
  }
  new_bytes -= std::min(new_bytes - borrowed_bytes, recurring_bytes);
  if (result_digest == kNoDigest ||
      !(window_ ? count_record_bytes(record, *platform_.limits) <= kMaxRecordBytes
                : reserve_input_budget(inputs, record, new_bytes - borrowed_bytes, count_body_bytes(outputs)))) {
    return false;
  }

  const LogKey key{generation_.number, next_id_, outputs.size(), result_digest, origin, result.run_time_ns, local_site};
  for (Buffer* output : outputs) {
    output->set_tag(next_id_++);
  }
  next_id_ += outputs.empty() ? 1 : 0;
  if (window_) {
    window_->add_task(key, new_bytes);
    std::ranges::transform(outputs, std::back_inserter(uncollected_output_ids_), &Buffer::get_tag);
  }
  Duration path_time{};
  for (Buffer& input : record.attachments) {
    if (is_derivable(input)) {
      path_time = std::max(path_time, generation_.path_times.at(input.get_tag() - first_output_id_));
      input = make_body_reference(input.get_tag());
    } else if (const auto id = retain_attachment(input)) {
      generation_.input_ids.push_back(*id);
      input = make_body_reference(*id);
    }
  }
  for (const auto* items : {&inputs.task.items, &inputs.task.fusion.items, &inputs.requested_items}) {
    for (const ItemSnapshot& item : *items) {
      if (const auto id =
              is_write(item.access.mode) || is_derivable(item.body) ? std::nullopt : bodies_.find_body(item.body)) {
        bodies_.retain_body(*id, item.body, State::kUncollected);
        generation_.read_ids.push_back(*id);
      }
    }
  }

  if (generation_.task_count++ == 0) {
    generation_.start_time = platform_.loop.get_time();
    start_age_timer(window_ ? parameters::confirmed_generation_age : kMaxGenerationAge);
  }
  const Duration run_time(result.run_time_ns);
  path_time += run_time / std::max<int>(result.useful_thread_count, 1);
  generation_.path_times.resize(next_id_ - first_output_id_, path_time);
  LoggedWork& work = generation_.work;
  work.critical_path_time = std::max(work.critical_path_time, path_time);
  work.log_bytes += new_bytes;
  work.run_time += run_time;
  uncollected_input_bytes_ += new_bytes;
  uncollected_task_bytes_ += record.get_byte_count();
  uncollected_tasks_.push_back({Mutation::Kind::kPut, make_record_key(task_key_prefix_, key), std::move(record)});
  platform_.reach_fault_point("lineage.task_logged");
  return true;
}

void LineageLog::set_follower_positions(TaskPosition fastest, TaskPosition slowest) {
  window_->set_positions(fastest, slowest);
  if (flush_ && window_->is_repeated_by_all(flush_->last_position)) {
    shard_.mark_changed();
  }
}

void LineageLog::pin_bodies(std::vector<BodyId> ids) {
  if (!window_ || ids == pinned_ids_) {
    return;
  }
  for (const BodyId id : ids) {
    bodies_.retain_body(id, bodies_.get_body(id), bodies_.get_state(id));
  }
  bodies_.release_bodies(std::exchange(pinned_ids_, std::move(ids)));
  shard_.mark_changed();
}

void LineageLog::start_age_timer(Duration age) {
  age_timer_.start(age, [this] {
    generation_.is_overdue = true;
    shard_.mark_changed();
  });
}

std::optional<BodyId> LineageLog::find_unborrowed_body(const Buffer& body) const {
  const std::optional<BodyId> id = bodies_.find_body(body);
  return id && !shard_.is_borrowed(make_record_key(bodies_.get_key_prefix(), *id), body) ? id : std::nullopt;
}

std::optional<BodyId> LineageLog::retain_known_body(const Buffer& attachment) {
  const std::optional<BodyId> id = is_derivable(attachment) ? attachment.get_tag() : bodies_.find_body(attachment);
  if (id) {
    bodies_.retain_body(*id, attachment, State::kDerived);
  }
  return id;
}

std::optional<BodyId> LineageLog::retain_attachment(const Buffer& attachment) {
  std::optional<BodyId> id = retain_known_body(attachment);
  if (!id && mode_ != Mode::kSaving && attachment.size() >= platform_.limits->min_body_bytes) {
    id = next_id_++;
    bodies_.retain_body(*id, attachment, State::kUncollected);
  }
  return id;
}

bool LineageLog::insert_references(Message& message) {
  bool has_reference = false;
  for (Buffer& attachment : message.attachments) {
    if (const auto id = retain_known_body(attachment)) {
      sent_bytes_ += attachment.size();
      attachment = make_body_reference(*id);
      has_reference = true;
    }
  }
  return has_reference;
}

Message LineageLog::resolve_references(Message message) const {
  for (Buffer& attachment : message.attachments) {
    if (const auto id = parse_body_reference(attachment)) {
      attachment = bodies_.get_body(*id);
    }
  }
  return message;
}

void LineageLog::release_references(const Message& message) {
  for (const Buffer& attachment : message.attachments) {
    if (const auto id = parse_body_reference(attachment)) {
      sent_bytes_ -= bodies_.get_body(*id).size();
      bodies_.release_bodies(std::span(&*id, 1));
    }
  }
}

void LineageLog::rewrite_mutations(std::span<Mutation> mutations) {
  std::vector<BodyId> released_ids;
  for (Mutation& mutation : mutations) {
    for (auto entry = body_ids_by_key_.lower_bound(mutation.key);
         entry != body_ids_by_key_.end() && mutation.affects_key(entry->first); entry = body_ids_by_key_.erase(entry)) {
      released_ids.insert(released_ids.end(), entry->second.begin(), entry->second.end());
    }
    for (Buffer& attachment : mutation.value.attachments) {
      if (const auto id = retain_attachment(attachment)) {
        body_ids_by_key_[mutation.key].push_back(*id);
        attachment = make_body_reference(*id);
      }
    }
  }
  // Only now, since a body may have moved from one record to a later one.
  bodies_.release_bodies(released_ids);
}

void LineageLog::collect_changes(std::vector<Mutation>& mutations, size_t first_index, const CrashExposure& exposure) {
  rewrite_mutations(std::span(mutations).subspan(first_index));
  std::vector<BodyId> dropped_ids = bodies_.take_dropped_ids();
  if (window_) {
    log_releases(std::move(dropped_ids));
    advance_confirmed_flush(mutations);
  } else {
    advance_staged_flush(mutations, exposure);
  }
  std::ranges::move(uncollected_tasks_, std::back_inserter(mutations));
  uncollected_tasks_.clear();
  uncollected_task_bytes_ = 0;
  uncollected_input_bytes_ = 0;
  first_uncollected_id_ = next_id_;
  bodies_.collect_changes(mutations);
}

void LineageLog::log_releases(std::vector<BodyId> dropped_ids) {
  std::ranges::copy(std::exchange(uncollected_output_ids_, {}), std::back_inserter(dropped_ids));
  // The outputs of a closed generation are released when it is erased.
  std::erase_if(dropped_ids,
                [this](BodyId id) { return id < first_output_id_ || id >= next_id_ || bodies_.has_body(id); });
  if (!dropped_ids.empty()) {
    const TaskPosition position{generation_.number, next_id_++};
    uncollected_tasks_.push_back(
        {Mutation::Kind::kPut, make_record_key(release_key_prefix_, position), encode(dropped_ids)});
  }
}

void LineageLog::advance_confirmed_flush(std::vector<Mutation>& mutations) {
  confirmed_body_ids_.clear();
  if (flush_ && (window_->is_repeated_by_all(flush_->last_position) || NEAP_HAS_DEFECT("erased_when_saved"))) {
    window_->erase_tasks(flush_->last_position);
    confirmed_body_ids_ = flush_->body_ids;
    finish_flush(*std::exchange(flush_, std::nullopt), mutations);
    platform_.reach_fault_point("lineage.generation_confirmed");
  }
  if (!flush_ && generation_.is_overdue) {
    flush_ = close_generation();
    flush_->last_position = window_->get_last_position();
    if (window_->is_repeated_by_all(flush_->last_position)) {
      staging_timer_.start({}, [this] { shard_.mark_changed(); });
    }
  }
}

void LineageLog::advance_staged_flush(std::vector<Mutation>& mutations, const CrashExposure& exposure) {
  const bool must_finish =
      mode_ == Mode::kSaving || (mode_ == Mode::kMoving && (!flush_ || flush_->begin_index == 0) &&
                                 bodies_.get_derived_bytes() <= platform_.limits->max_unstaged_move_bytes);
  if (flush_ && flush_->is_staged && flush_->end_index < flush_->body_ids.size() && !must_finish) {
    save_bodies(std::span(flush_->body_ids).first(flush_->end_index).subspan(flush_->begin_index));
    flush_->begin_index = flush_->end_index;
    flush_->staged_changes.reset();
    flush_->is_staged = false;
    staging_timer_.start({}, [this, &flush = *flush_] { stage_flush(flush); });
  } else if (flush_ && (flush_->is_staged || must_finish)) {
    staging_timer_.cancel();
    finish_flush(std::move(*flush_), mutations);
    flush_.reset();
  }
  if (!flush_ && (generation_.task_count > 0 || generation_.is_overdue)) {
    if (must_finish || bodies_.get_derived_bytes() <= uncollected_task_bytes_) {
      uncollected_tasks_.clear();
      finish_flush(close_generation(), mutations);
    } else if (!is_logging() || should_flush(exposure)) {
      staging_timer_.start({}, [this, &flush = flush_.emplace(close_generation())] { stage_flush(flush); });
    }
  }
}

bool LineageLog::should_flush(const CrashExposure& exposure) {
  generation_.work.age = platform_.loop.get_time() - generation_.start_time;
  return generation_.is_overdue ||
         (mode_ == Mode::kLogging &&
          flush_policy_.is_flush_due(generation_.work, bodies_.get_derived_bytes(), exposure));
}

LineageLog::Flush LineageLog::close_generation() {
  first_output_id_ = next_id_;
  age_timer_.cancel();
  return {std::exchange(generation_, {.number = generation_.number + 1}), bodies_.retain_derived_bodies()};
}

void LineageLog::stage_flush(Flush& flush) {
  std::vector<Mutation> mutations;
  const size_t large_bytes = platform_.limits->max_unstaged_move_bytes;
  const size_t max_bytes =
      flush.begin_index > 0 || bodies_.get_derived_bytes() > large_bytes ? large_bytes / kFlushPartDivisor : SIZE_MAX;
  for (size_t byte_count = 0; flush.end_index < flush.body_ids.size() && byte_count <= max_bytes; ++flush.end_index) {
    byte_count += mutations.emplace_back(bodies_.make_mutation(flush.body_ids[flush.end_index])).value.get_byte_count();
  }
  flush.staged_changes = shard_.stage_changes(mutations, [this, &flush] {
    flush.is_staged = true;
    if (flush.end_index < flush.body_ids.size()) {
      shard_.call_when_saved([] {});  // The link is idle until the batch.
    } else {
      shard_.mark_changed();
    }
  });
  platform_.reach_fault_point("lineage.flush_started");
}

void LineageLog::save_bodies(std::span<const BodyId> ids) {
  const uint64_t derived_bytes = bodies_.get_derived_bytes();
  bodies_.save_bodies(ids);
  platform_.trace.add_count(window_ ? "confirmed_bytes" : "flushed_bytes", derived_bytes - bodies_.get_derived_bytes());
}

void LineageLog::finish_flush(Flush flush, std::vector<Mutation>& mutations) {
  for (; oldest_generation_number_ <= flush.generation.number; ++oldest_generation_number_) {
    mutations.push_back({Mutation::Kind::kErasePrefix, make_record_key(task_key_prefix_, oldest_generation_number_)});
    if (window_) {
      mutations.push_back(
          {Mutation::Kind::kErasePrefix, make_record_key(release_key_prefix_, oldest_generation_number_)});
    }
  }
  bodies_.release_bodies(flush.generation.input_ids);
  std::ranges::copy(flush.generation.read_ids, std::back_inserter(recent_read_ids_));
  if (const TimePoint now = platform_.loop.get_time();
      (!window_ && !has_read_input_) || now - read_rotation_time_ >= kMinReadRetentionTime) {
    bodies_.release_bodies(std::exchange(previous_read_ids_, std::exchange(recent_read_ids_, {})));
    read_rotation_time_ = now;
  }
  if ((!previous_read_ids_.empty() || !recent_read_ids_.empty()) && generation_.task_count == 0) {
    start_age_timer(kMaxGenerationAge);  // No further task may come, as when the readers have moved away.
  }
  bodies_.release_bodies(flush.body_ids);
  if (!NEAP_HAS_DEFECT("truncated_lineage")) {
    save_bodies(flush.body_ids);
  }
  platform_.reach_fault_point("lineage.flush_finished");
}

}  // namespace neap
