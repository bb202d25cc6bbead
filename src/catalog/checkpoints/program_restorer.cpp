#include "catalog/checkpoints/program_restorer.h"

#include "catalog/program_migration.h"
#include "membership/program_homes.h"

namespace neap {
namespace {

constexpr const char* kMarkerKey = "!restore";

}  // namespace

ProgramRestorer::ProgramRestorer(const CheckpointServices& services, AdoptionHost& host, const RecordMap& records,
                                 Callback on_finished)
    : services_(services), host_(host), on_finished_(std::move(on_finished)) {
  if (records.contains(kMarkerKey)) {
    start_restoration();
  }
}

void ProgramRestorer::start_restoration() {
  if (services_.store == nullptr) {
    return;
  }
  is_pending_ = true;
  services_.journal.put_record(kMarkerKey, {});
  transfer_ = services_.store->find_shard_manifests(services_.shard.get_id(),
                                                    [this](checkpoint::ManifestSearch::Manifests manifests) {
                                                      manifests_ = std::move(manifests);
                                                      load_next_manifest();
                                                    });
}

void ProgramRestorer::handle_view_change() {
  if (is_pending_ && !transfer_) {
    register_programs();
  }
}

void ProgramRestorer::load_next_manifest() {
  transfer_.reset();
  while (!manifests_.empty()) {
    const auto entry = manifests_.extract(manifests_.begin());
    const std::optional<ProgramHome> home = find_program_home(services_.get_view(), entry.key());
    if (host_.get_presence(entry.key()) == AdoptionHost::Presence::kUnknown && !(home && home->is_running)) {
      transfer_ = services_.store->load_object(
          entry.key(), entry.mapped(),
          [this, program = entry.key(), object = entry.mapped()](const std::optional<Message>& contents) {
            if (contents) {
              restore_program(program, decode_manifest(*contents), object);
            } else {
              services_.platform.logger.error("program {} is lost: no site has an intact copy", format_uid(program));
            }
            load_next_manifest();
          });
      return;
    }
  }
  register_programs();
}

void ProgramRestorer::restore_program(const ProgramUid& program, ProgramManifest manifest, const StoredObject& object) {
  const std::optional<ProgramHome> home = find_program_home(services_.get_view(), program);
  CheckpointState& state = manifest.state;
  // A relocated program keeps its entry until it is removed, and one with a checkpoint until it ends.
  if (host_.get_presence(program) != AdoptionHost::Presence::kUnknown || (!home && state.relocation_count > 0)) {
    return;
  }
  if (state.has_result) {
    state.manifest = object;
    state.relocation_count = home ? home->relocation_count : 0;
    state.min_checkpoint_number = home ? home->min_checkpoint_number : state.min_checkpoint_number;
    host_.adopt_program(program, manifest, {});
    services_.platform.reach_fault_point("result.restored");
  } else if (!home && state.get_last_checkpoint_number() == 0) {
    unregistered_programs_.insert(program);
  }
}

void ProgramRestorer::register_programs() {
  std::erase_if(unregistered_programs_, [this](const ProgramUid& program) {
    return find_program_home(services_.get_view(), program).has_value();
  });
  if (unregistered_programs_.empty()) {
    is_pending_ = false;
    services_.journal.erase_record(kMarkerKey);
    return on_finished_();
  }
  for (const ProgramUid& program : unregistered_programs_) {
    services_.propose_home(program, std::nullopt, ProgramHome{services_.shard.get_id()});
  }
}

}  // namespace neap
