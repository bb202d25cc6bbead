#include "catalog/catalog_shard.h"

#include <fmt/core.h>

#include "base/assert.h"
#include "base/codec.h"
#include "base/injected_defect.h"
#include "base/overloaded.h"
#include "catalog/program_migration.h"
#include "catalog/request_routing.h"
#include "membership/program_homes.h"
#include "replication/shard_reset.h"

namespace neap {
namespace {

using catalog::Failure;

constexpr uint32_t kMaxWaitMs = 10'000;
/// Ages advance in steps of this fraction of the shorter of the two limits. A failover loses at most one step.
constexpr int kExpiryIntervalDivisor = 100;

/// Returns nullopt if the reply to `request` holds no stored value.
std::optional<std::string> describe_served_value(const catalog::Request& request) {
  if (const auto* get = std::get_if<catalog::GetItem>(&request)) {
    return fmt::format("item {:?}", get->name);
  }
  if (const auto* get = std::get_if<catalog::GetModule>(&request)) {
    return "the module of program " + format_uid(get->program);
  }
  const auto* get = std::get_if<catalog::GetOutput>(&request);
  return get == nullptr ? std::nullopt : std::optional("the output of program " + format_uid(get->program));
}

catalog::Relocations list_relocations(const View& view) {
  catalog::Relocations relocations{view.number};
  for (const auto& [program, home] : *view.program_homes) {
    if (home.relocation_count > 0) {
      relocations.counts[program] = home.relocation_count;
    }
  }
  return relocations;
}

template <class T>
concept CheckpointReport = std::same_as<T, CutReport> || std::same_as<T, PartReport> || std::same_as<T, InputsReport>;

}  // namespace

CatalogShard::CatalogShard(MemoryServices& services, Membership& membership, CheckpointStore* checkpoint_store,
                           Shard& shard, const RecordMap& records)
    : journal_(shard),
      history_(services.platform.loop, journal_, records),
      queue_(services.platform.loop, membership),
      context_{services.platform, membership, shard, journal_, history_, checkpoint_store, queue_},
      ended_programs_(journal_, records),
      parts_(services.platform, shard, records),
      shared_items_(services, shard, ended_programs_, parts_.restore_item_records(records)),
      uploads_(shard, journal_, records),
      bodies_(services, shard, shared_items_.get_space(), parts_, journal_, ended_programs_, records),
      names_(shared_items_.get_space(), uploads_, parts_, bodies_, journal_, records),
      salvage_barrier_(journal_, shared_items_.get_space(), records),
      restorer_(context_.get_checkpoint_services(), *this, records, [this] { adopter_.handle_view_change(); }) {
  for (auto& [record, checkpoint_state] : load_programs(journal_, records)) {
    const ProgramUid program = record.id;
    programs_.try_emplace(program, context_, std::move(record), std::move(checkpoint_state), records);
  }
  if (records.contains(kResetMarkerKey)) {
    begin_salvage(records);
  }
  handle_view_change();
  schedule_expiry();
  input_check_timer_.start(CheckpointIntervals(*context_.platform.limits).relocation_delay,
                           [this] { check_orphans(); });
}

void CatalogShard::schedule_expiry() {
  const SiteLimits& limits = *context_.platform.limits;
  const Duration interval = std::min(limits.result_retention, limits.upload_timeout) / kExpiryIntervalDivisor;
  expiry_timer_.start(interval, [this, interval] {
    expire_programs(interval);
    uploads_.expire_uploads(interval, context_.platform.limits->upload_timeout);
    check_orphans();
    schedule_expiry();
  });
}

void CatalogShard::expire_programs(Duration elapsed) {
  const SiteLimits& limits = *context_.platform.limits;
  for (auto next = programs_.begin(); next != programs_.end();) {
    ProgramCoordinator& coordinator = next++->second;
    const catalog::ProgramStatus status = coordinator.get_status();
    if (coordinator.has_ended() && coordinator.advance_age(elapsed) >= limits.result_retention) {
      remove_program(status.program, [](const catalog::Reply& /*reply*/) {});
    } else if (status.phase == catalog::ProgramPhase::kUploading &&
               coordinator.advance_age(elapsed) >= limits.upload_timeout) {
      coordinator.cancel_program();
    }
  }
}

void CatalogShard::begin_salvage(const RecordMap& records) {
  journal_.erase_prefix(kResetMarkerKey);
  salvage_barrier_.await_shards(context_.shard, records, context_.membership.get_view());
  uploads_.expire_uploads(/*elapsed=*/{}, /*timeout=*/{});  // A lost shard may have had one of their chunks.
  if (programs_.empty() &&
      context_.membership.get_view().recovery.emptied_catalog_shards.contains(context_.shard.get_id())) {
    restorer_.start_restoration();
  }
  for (auto& [program, coordinator] : programs_) {
    if (!coordinator.has_ended()) {
      coordinator.handle_reset();
    }
  }
}

void CatalogShard::collect_changes(std::vector<Mutation>& mutations) {
  journal_.collect_changes(mutations);
  get_shared_items().collect_changes(mutations);
  parts_.collect_changes(mutations);
}

void CatalogShard::handle_view_change() {
  handle_relocations();
  if (uploads_.handle_recoveries(context_.membership.get_view().recovery)) {
    for (auto& [program, coordinator] : programs_) {
      coordinator.restore_inputs();
    }
  }
  if (context_.shard.get_id() == EventHistory::kSiteEventShard) {
    history_.record_site_changes(context_.membership.get_view());
  }
  for (auto& [program, coordinator] : programs_) {
    coordinator.handle_view_change();
  }
  check_result_copies();
  output_repairer_.schedule_scan();
}

RunCoordinator* CatalogShard::find_run(const AttemptId& attempt) {
  const auto found = programs_.find(attempt.program);
  return found == programs_.end() ? nullptr : found->second.find_run(attempt);
}

bool CatalogShard::is_delaying_move() const {
  return std::ranges::any_of(programs_,
                             [](const auto& entry) { return entry.second.get_checkpointer().is_delaying_move(); });
}

void CatalogShard::handle_message(ShardId sender, const Message& message) {
  ShardMessage decoded = decode_shard_message(message);
  std::visit(
      Overloaded{[&](ItemMessage& content) { handle_item_message(sender, content); },
                 [&](AttemptReport& report) { handle_report(sender, report); },
                 [&](OutputBatch& batch) {
                   if (RunCoordinator* run = find_run(batch.attempt)) {
                     if (batch.block) {
                       output_repairer_.schedule_scan();
                     }
                     run->get_output().add_batch(std::move(batch));
                   }
                 },
                 [&](AttemptOutput& output) {
                   if (RunCoordinator* run = find_run(output.attempt)) {
                     run->get_output().add_entry(std::move(output));
                   }
                 },
                 [&](AttemptFailure& failure) {
                   if (RunCoordinator* run = find_run(failure.attempt)) {
                     run->handle_log(failure.log);
                     run->handle_failure(std::move(failure.error));
                   }
                 },
                 [&](AttemptLoss& loss) {
                   if (RunCoordinator* run = find_run(loss.attempt)) {
                     run->handle_shard_loss("could not recompute its items after a failover");
                   }
                 },
                 [&](AttemptStopped& stopped) {
                   if (RunCoordinator* run = find_run(stopped.attempt)) {
                     run->handle_stopped(sender, stopped);
                   }
                 },
                 [&](NameRegistration& registration) {
                   names_.register_name(registration.name);
                   if (registration.attempt == AttemptId()) {
                     return;  // See resend_dropped_messages().
                   }
                   const AttemptEnvelope answer{registration.attempt, std::nullopt, std::vector<ReadyFrame>()};
                   context_.shard.send_message(sender, encode_shard_message(answer));
                 },
                 [&](CheckpointReport auto& report) {
                   if (const auto found = programs_.find(report.attempt.program); found != programs_.end()) {
                     found->second.get_checkpointer().handle_report(sender, report);
                   }
                 },
                 [&](PartLoadReport& report) {
                   if (RunCoordinator* run = find_run(report.attempt)) {
                     run->get_checkpointer().handle_report(sender, report);
                   }
                 },
                 [&](InputsRequest& request) { archiver_.handle_request(sender, request); },
                 [&](RelocationEnd& end) { handle_relocation_end(sender, end); },
                 [&](InputsCheck& check) { handle_inputs_check(sender, check); },
                 [&](UploadsCheck& check) { handle_uploads_check(std::move(check)); },
                 [&](ItemFragment& fragment) { salvage_barrier_.add_fragment(sender, std::move(fragment)); },
                 [&](ChannelCounts& counts) { salvage_barrier_.add_counts(sender, std::move(counts)); },
                 [&](ChunkDeletion& deletion) { names_.erase_chunks(deletion.upload_id); },
                 [&](ProgramSupersession& supersession) {
                   for (auto& [program, coordinator] : programs_) {
                     if (coordinator.add_superseding_program(supersession)) {
                       superseded_programs_[supersession.program].push_back(program);
                     }
                   }
                 },
                 [&](ProgramEnd& end) {
                   release_superseded_programs(end.program);
                   if (programs_.contains(end.program) && !programs_.at(end.program).has_ended()) {
                     drop_program(end.program);  // It has ended in another home.
                   }
                   ended_programs_.insert({end.program});
                   archiver_.cancel_upload(end.program);
                   bodies_.release_pins(end.program);
                   get_shared_items().get_reclaimer().forget_program(end.program);
                   // The owner of a named item may hold the program's depth marks without having taken part in it.
                   for (const ShardId owner : get_shared_items().get_reclaimer().list_registered_owners()) {
                     context_.shard.send_message(owner, message);
                   }
                 },
                 [](auto& /*content*/) { fail_assertion("message is for a catalog shard", __FILE__, __LINE__); }},
      decoded);
}

void CatalogShard::release_superseded_programs(const ProgramUid& ended_program) {
  if (const auto entry = superseded_programs_.extract(ended_program)) {
    for (const ProgramUid& program : entry.mapped()) {
      if (const auto found = programs_.find(program); found != programs_.end()) {
        found->second.remove_superseding_program(ended_program);
      }
    }
  }
}

void CatalogShard::handle_item_message(ShardId sender, ItemMessage& message) {
  if (std::holds_alternative<SalvageEnd>(message)) {
    return salvage_barrier_.remove_shard(sender);
  }
  // A straggler of a cancelled or relocated program must not conclude that an input is absent, and act on that.
  if (const auto* request = std::get_if<OwnerMessage>(&message);
      request != nullptr && request->item.kind == ItemKind::kInput) {
    const ProgramUid program{request->item.high, request->item.low};
    const ShardId new_home = follow_relocation(context_.membership.get_view(), program, kNoShard);
    if (has_program_ended(program) || (new_home == context_.shard.get_id() && !programs_.contains(program))) {
      return;
    }
  }
  get_shared_items().handle_message(sender, std::move(message));
}

void CatalogShard::handle_report(ShardId sender, AttemptReport& report) {
  if (RunCoordinator* run = find_run(report.attempt)) {
    ProgramCoordinator& coordinator = programs_.at(report.attempt.program);
    coordinator.handle_report(*run, sender, std::move(report));
  } else {
    // The sender was not yet known as a participant when the attempt ended.
    context_.shard.send_message(sender, encode_shard_message(AttemptEnd{report.attempt}));
  }
}

template <class Request>
void CatalogShard::handle_program_request(const Request& request, Responder responder) {
  const auto found = programs_.find(request.program);
  if (found == programs_.end() && std::is_same_v<Request, catalog::RemoveProgram> &&
      has_program_ended(request.program)) {
    responder(catalog::Done{});  // The request is repeated because its reply was lost.
    return;
  }
  if (found == programs_.end() && !has_program_ended(request.program) &&
      context_.membership.get_view().recovery.emptied_catalog_shards.contains(context_.shard.get_id())) {
    responder(Failure{Failure::Code::kLost,
                      fmt::format("program {} was lost in a recovery, if it existed", format_uid(request.program))});
    return;
  }
  if (found == programs_.end()) {
    responder(Failure{Failure::Code::kNotFound, fmt::format("no program has the id {}", format_uid(request.program))});
    return;
  }
  // Behind a partition, this shard must neither deny that a relocated program has ended nor accept a verdict on it.
  if (std::is_same_v<Request, catalog::GetOutput> || std::is_same_v<Request, catalog::RemoveProgram> ||
      std::is_same_v<Request, catalog::ReportAudit> || std::is_same_v<Request, catalog::GetProgram>) {
    responder = confirm_homes({request.program}, std::move(responder));
  }
  ProgramCoordinator& coordinator = found->second;
  Overloaded{
      [&](const catalog::StartProgram& start) { coordinator.start_program(start, std::move(responder)); },
      [&](const catalog::CancelProgram& /*cancel*/) {
        coordinator.cancel_program();
        coordinator.wait_for_end(std::nullopt, std::move(responder));
      },
      [&](const catalog::GetProgram& get) {
        coordinator.wait_for_end(std::chrono::milliseconds(std::min(get.wait_ms, kMaxWaitMs)), std::move(responder));
      },
      [&](const catalog::ExplainProgram& /*explain*/) { coordinator.explain_program(std::move(responder)); },
      [&](const catalog::ReportAudit& report) {
        coordinator.handle_audit(report);
        schedule_result_repair({});
        responder(catalog::Done{});
      },
      [&](const catalog::GetOutput& get) { responder(coordinator.read_output(get)); },
      [&](const catalog::RemoveProgram& remove) { remove_program(remove.program, std::move(responder)); }}(request);
}

void CatalogShard::handle_request(catalog::Request request, absl::AnyInvocable<void(catalog::Reply)> send_reply) {
  if (const auto* get = std::get_if<catalog::GetItem>(&request);
      NEAP_HAS_DEFECT("unconfirmed_read") && get != nullptr) {
    return names_.read_item(*get, std::move(send_reply));
  }
  if (const auto* get = std::get_if<catalog::GetHistory>(&request)) {
    return send_reply(get_history(get->since_unix_ms));
  }
  if (const auto program = get_request_program(request);
      program ? is_record_absent(*program) && !std::holds_alternative<catalog::CreateProgram>(request) &&
                    get_home_shard(context_.membership.get_view(), *program) == context_.shard.get_id()
              : std::holds_alternative<catalog::ListPrograms>(request) &&
                    (restorer_.is_pending() || adopter_.is_restoring_records())) {
    return;  // The gateway repeats the request.
  }
  Responder responder = [this, value_description = describe_served_value(request),
                         send_reply = std::move(send_reply)](catalog::Reply reply) mutable {
    if (value_description && !encode(reply).is_intact()) {
      if (context_.shard.report_damage(*value_description)) {
        return;  // The gateway repeats the request.
      }
      reply = Failure{Failure::Code::kLost,
                      fmt::format("checksum mismatch in {}, which has no other copy", *value_description)};
    }
    context_.shard.call_when_saved(
        [send_reply = std::move(send_reply), reply = std::move(reply)]() mutable { send_reply(std::move(reply)); });
    context_.platform.reach_fault_point("request.applied");
  };
  std::visit(Overloaded{[&](catalog::PutItem& put) { names_.put_item(put, std::move(responder)); },
                        [&](catalog::PutPart& put) {
                          parts_.add_part(std::move(put.part));
                          responder(catalog::Done{});
                        },
                        [&](catalog::DeleteItem& deletion) { names_.delete_item(deletion, std::move(responder)); },
                        [&](catalog::OpenUpload& open) { responder(names_.open_upload(open)); },
                        [&](catalog::GetItem& get) { names_.read_item(get, std::move(responder)); },
                        [&](catalog::ListItems& list) {
                          catalog::ItemList page = names_.list_items(list.start_after);
                          *page.emptied_shards = context_.membership.get_view().recovery.emptied_catalog_shards;
                          responder(std::move(page));
                        },
                        [&](catalog::CreateProgram& create) { responder(create_program(create)); },
                        [&](catalog::PutInput& put) { responder(put_input(put)); },
                        [&](catalog::PinBody& pin) { bodies_.pin_body(std::move(pin), std::move(responder)); },
                        [&](catalog::GetModule& get) { responder(read_module(get.program)); },
                        [&](catalog::ListPrograms& list) { list_programs(*list.first_program, std::move(responder)); },
                        [&](catalog::ReportFailure& report) { responder(record_failure(std::move(report))); },
                        [&](catalog::ReportSiteFailure& report) {
                          history_.correct_site_failure(report);
                          responder(catalog::Done{});
                        },
                        [&](catalog::ReportUsage& report) {
                          history_.add_usage(report);
                          responder(catalog::Done{});
                        },
                        [](catalog::GetHistory& /*answered*/) {}, [](catalog::GetResultBlock& /*for_gateway*/) {},
                        [&](auto& other) { handle_program_request(other, std::move(responder)); }},
             request);
}

catalog::Reply CatalogShard::create_program(const catalog::CreateProgram& request) {
  if (!programs_.contains(request.program) && has_program_ended(request.program)) {
    return Failure{Failure::Code::kNotFound, fmt::format("program {} has been removed", format_uid(request.program))};
  }
  return programs_.try_emplace(request.program, context_, request).first->second.get_status();
}

void CatalogShard::list_programs(const ProgramUid& first_program, Responder responder) {
  constexpr size_t kPageSize = catalog::ProgramList::kPageSize;
  const View& view = context_.membership.get_view();
  std::vector<ProgramUid> ids;
  for (auto entry = programs_.lower_bound(first_program); entry != programs_.end() && ids.size() <= kPageSize;
       ++entry) {
    if (entry->second.has_started()) {
      ids.push_back(entry->first);
    }
  }
  for (const auto& [program, home] : *view.program_homes) {
    if (program >= first_program && home.shard == context_.shard.get_id() && is_record_absent(program)) {
      ids.push_back(program);
    }
  }
  std::ranges::sort(ids);
  catalog::ProgramList list{.relocations = AppendedField(list_relocations(view))};
  if (ids.size() > kPageSize) {
    *list.next_program = ids[kPageSize];
    ids.resize(kPageSize);
  }
  for (const ProgramUid& program : ids) {
    list.programs.push_back(programs_.contains(program)
                                ? programs_.at(program).get_status()
                                : catalog::ProgramStatus{.program = program, .phase = catalog::ProgramPhase::kRunning});
  }
  confirm_homes(std::move(ids), std::move(responder))(std::move(list));
}

catalog::Reply CatalogShard::get_history(int64_t since_unix_ms) const {
  std::vector<catalog::ProgramStatus> open_programs;
  for (const auto& [program, coordinator] : programs_) {
    if (coordinator.has_started() && !coordinator.has_ended()) {
      open_programs.push_back(coordinator.get_status());
    }
  }
  catalog::History history = history_.get_history(since_unix_ms, std::move(open_programs));
  *history.relocations = list_relocations(context_.membership.get_view());
  return history;
}

catalog::Reply CatalogShard::record_failure(catalog::ReportFailure request) {
  const int64_t unix_ms = context_.platform.loop.get_unix_time_ms();
  history_.record_submit_time(request.program, request.client_unix_ms);
  history_.add_program_event(catalog::EventKind::kProgramEnded, {.program = request.program,
                                                                 .name = std::move(request.program_name),
                                                                 .phase = catalog::ProgramPhase::kFailed,
                                                                 .error = std::move(request.error),
                                                                 .submit_unix_ms = unix_ms,
                                                                 .end_unix_ms = unix_ms});
  return catalog::Done{};
}

catalog::Reply CatalogShard::put_input(catalog::PutInput& request) {
  ItemSpace& items = get_shared_items();
  Item& item = items.get_item(make_input_item_id(request.program, request.key));
  if (item.state.value.exists || has_program_ended(request.program)) {
    return catalog::Done{};
  }
  const std::optional<Buffer> body =
      request.parted_value ? parts_.find_unlinked_value(*request.parted_value) : request.value;
  if (!body) {
    return Failure{Failure::Code::kNotFound, fmt::format("a part of input '{}' is missing", request.key)};
  }
  items.set_value(item, body);
  items.seal_item(item);
  if (request.parted_value) {
    parts_.link_value(*request.parted_value, *body, item.id);
  }
  return catalog::Done{};
}

catalog::Reply CatalogShard::read_module(const ProgramUid& program) {
  const Item* module = get_shared_items().find_item(make_input_item_id(program, ""));
  if (module == nullptr || !module->state.value.exists) {
    return Failure{Failure::Code::kNotFound, fmt::format("program {} has no module", format_uid(program))};
  }
  return catalog::ItemReply{module->body.size(), module->body};
}

void CatalogShard::remove_program(const ProgramUid& program, Responder responder) {
  ProgramCoordinator& coordinator = programs_.at(program);
  if (!coordinator.has_ended()) {
    return responder(Failure{Failure::Code::kInvalidRequest,
                             fmt::format("program {} has not ended: cancel it first", format_uid(program))});
  }
  std::set<SiteId> holders = coordinator.get_checkpointer().list_holders();
  for (const StoredObject& block : coordinator.get_output().list_blocks()) {
    holders.insert(block.holders.begin(), block.holders.end());
  }
  coordinator.erase_records();
  ended_programs_.insert({program});
  programs_.erase(program);
  adopter_.handle_view_change();  // Removes the entry of a relocated program.
  if (holders.empty() || context_.checkpoint_store == nullptr) {
    return responder(catalog::Done{});
  }
  context_.shard.call_when_saved(
      [this, program, holders = std::move(holders), responder = std::move(responder)]() mutable {
        file_removals_[program] = context_.checkpoint_store->remove_program(
            program, std::move(holders), [this, program, responder = std::move(responder)]() mutable {
              responder(catalog::Done{});
              file_removals_.erase(program);
            });
      });
}

}  // namespace neap
