#include "shard_records.h"

#include "catalog/chunk_manifest.h"
#include "catalog/event_history.h"
#include "catalog/name_table.h"
#include "catalog/pinned_bodies.h"
#include "catalog/program_migration.h"
#include "catalog/write_history.h"
#include "execution/attempt_link.h"
#include "execution/checkpoints/checkpoint_part.h"
#include "execution/frames/anchor_placement.h"
#include "execution/frames/element_ranges.h"
#include "execution/frames/frame_table.h"
#include "execution/output_spool.h"
#include "execution/sampling/required_audits.h"
#include "membership/view_delta.h"
#include "replication/protocol.h"
#include "replication/shard_reset.h"
#include "replication/value_parts.h"

namespace neap::formats {
namespace {

/// Ids and checksums are stored and sent, so the functions that compute them are part of both formats.
void add_hash_samples(Samples& samples) {
  const auto add_hash = [&](const std::string& name, const auto& value) {
    samples["hash:" + name] = format_hex(encode(value).header.as_string_view());
  };
  const std::string text(2000, 't');
  add_hash("text", hash_text(text));
  add_hash("checksum", extend_checksum(1, std::as_bytes(std::span(text))));
  add_hash("derived_id", derive_uid({1, 2}, 3));
  add_hash("named_item_id", make_named_item_id("name"));
  add_hash("input_item_id", make_input_item_id({1, 2}, "key"));
  add_hash("output_value", hash_output_value(Buffer::copy_from(text)));
  add_hash("catalog_shard", get_catalog_shard(Uid{1, 1001}));
}

}  // namespace

TypeSamples build_shard_record_samples() {
  TypeSamples types;
  add_hash_samples(types.samples);
  types.add_decoded_type<AnchorPayload>("AnchorPayload");
  types.add_decoded_type<AttemptId>("AttemptId");
  types.add_decoded_type<AttemptLink::Counts>("AttemptLinkCounts");
  types.add_decoded_type<AttemptLink::State>("AttemptLinkState");
  types.add_decoded_type<AttemptMessage>("AttemptMessage");
  types.add_decoded_type<AttemptOutput>("AttemptOutput");
  types.add_decoded_type<AttemptTotals>("AttemptTotals");
  types.add_decoded_type<BodyIdentity>("BodyIdentity");
  types.add_decoded_type<PinnedBodies::Pin>("BodyPin");
  types.add_decoded_type<Buffer>("Buffer");
  types.add_decoded_type<CheckpointPart>("CheckpointPart");
  types.add_decoded_type<format7::State>("CheckpointState");
  types.add_decoded_type<CheckpointState>("CheckpointState8");
  types.add_decoded_type<checkpoint::ObjectIndex>("ObjectIndex");
  types.add_decoded_type<PartLoadRequest>("PartLoadRequest");
  types.add_decoded_type<format7::Manifest>("ProgramManifest");
  types.add_decoded_type<ProgramManifest>("ProgramManifest8");
  types.add_decoded_type<StoredInput>("StoredInput");
  types.add_decoded_type<ChunkManifest>("ChunkManifest");
  types.add_decoded_type<DeltaSet>("DeltaSet");
  types.add_decoded_type<DroppedMessages>("DroppedMessages");
  types.add_decoded_type<DroppedPacket>("DroppedPacket");
  types.add_decoded_type<ChannelCounts>("ChannelCounts");
  types.add_decoded_type<ItemFragment>("ItemFragment");
  types.add_decoded_type<ElementRanges::Range>("ElementRange");
  types.add_decoded_type<catalog::Event>("Event");
  types.add_decoded_type<std::vector<catalog::ProgressSample>>("EventHistoryProgress");
  types.add_decoded_type<EventHistory::SiteRecord>("EventHistorySite");
  types.add_decoded_type<catalog::UnitDeclaration>("EventHistoryUnits");
  types.add_decoded_type<FiredKeys>("FiredKeys");
  types.add_decoded_type<FrameHeader>("FrameHeader");
  types.add_decoded_type<ItemState>("ItemState");
  types.add_decoded_type<MovedAnchor>("MovedAnchor");
  types.add_decoded_type<NameTable::NameEntry>("NameEntry");
  types.add_decoded_type<OutputBatch>("OutputBatch");
  types.add_decoded_type<ResultBlock>("ResultBlock");
  types.add_decoded_type<OutputSpool::Part>("OutputPart");
  types.add_decoded_type<OwnerMessage>("OwnerMessage");
  types.add_decoded_type<replication::PacketContents>("PacketContents");
  types.add_decoded_type<PartedValue>("PartedValue");
  types.add_decoded_type<format7::Record>("ProgramRecord");
  types.add_decoded_type<ProgramRecord>("ProgramRecord8");
  types.add_decoded_type<ReleasedOutputs>("ReleasedOutputs");
  types.add_decoded_type<RequiredAudits::Record>("RequiredAudit");
  types.add_decoded_type<TaskInputs>("RequiredAuditInputs");
  types.add_decoded_type<ShardMessage>("ShardMessage");
  types.add_decoded_type<SlotValue>("SlotValue");
  types.add_decoded_type<FrameTable::TokenGroup>("TokenGroup");
  types.add_decoded_type<std::vector<NewFrame>>("FrameBundle");
  types.add_decoded_type<ValuePart>("ValuePart");
  types.add_decoded_type<ViewDelta>("ViewDelta");
  types.add_decoded_type<WriteHistory::Entry>("WriteHistoryEntry");
  types.decoders["WriteHistoryEntry"] = WriteHistory::decode_entry;
  types.add_decoded_type<WriteHistory::Key>("WriteHistoryKey");
  return types;
}

}  // namespace neap::formats
