#include <gtest/gtest.h>

#include "catalog/gateway.h"
#include "checkpoint/protocol.h"
#include "client/client_protocol.h"
#include "execution/lineage/confirmation.h"
#include "execution/lineage/parked_envelopes.h"
#include "membership/overlay_router.h"
#include "membership/site_transport.h"
#include "memory/body_messages.h"
#include "platform/real/frame.h"
#include "platform/real/message_stream.h"
#include "repetition/protocol.h"
#include "replication/body_stream.h"
#include "replication/protocol.h"
#include "scheduler/item_offloader.h"
#include "scheduler/steal_messages.h"
#include "shard_records.h"
#include "site/site_messages.h"

namespace neap::formats {
namespace {

constexpr uint32_t kReleasedVersion = 9;

void add_framing_samples(Samples& samples) {
  add_enumerators<Port>(samples);
  add_enumerators<WireFrameKind>(samples);
  samples["framing:frame_header"] =
      format_hex(Buffer::copy_from(WireFrameHeader(WireFrameKind::kVersion, 0x030405).as_span()).as_string_view());
  samples["framing:max_frame_bytes"] = std::to_string(kMaxFrameBytes);
  MessageStreamWriter writer;
  writer.append_message(Port::kClient, encode(Buffer::copy_from(std::string(kMinAttachmentBytes, 'a'))));
  std::string stream(writer.get_pending_byte_count(), 0);
  writer.take_bytes(std::as_writable_bytes(std::span(stream)));
  samples["framing:message_with_attachment"] = format_hex(stream);
}

TEST(WireProtocol, MatchesTheGoldenFileOfItsVersion) {
  TypeSamples types = build_shard_record_samples();
  add_framing_samples(types.samples);
  types.add_type<replication::BodyEntry>("BodyEntry");
  types.add_type<BodyMessage>("BodyMessage");
  types.add_type<checkpoint::Envelope>("CheckpointEnvelope");
  types.add_type<client_protocol::ClientMessage>("ClientMessage");
  types.add_type<ConnectionHello>("ConnectionHello");
  types.add_type<EnvelopeStub>("EnvelopeStub");
  types.add_type<Gateway::GatewayMessage>("GatewayMessage");
  types.add_type<replication::LogPart>("LogPart");
  types.add_type<MembershipMessage>("MembershipMessage");
  types.add_type<OverlayRouter::Packet>("OverlayPacket");
  types.add_type<ParkedEnvelopes::Entry>("ParkedEnvelope");
  types.add_type<recovery_protocol::RecoveryMessage>("RecoveryMessage");
  types.add_type<replication::Envelope>("ReplicationEnvelope");
  types.add_type<repetition::Envelope>("RepetitionEnvelope");
  types.add_type<client_protocol::SiteMessage>("SiteMessage");
  types.add_type<ShardConfirmation>("ShardConfirmation");
  types.add_type<SpaceProbe>("SpaceProbe");
  types.add_type<status_protocol::StatusMessage>("StatusMessage");
  types.add_type<SchedulerMessage>("SchedulerMessage");
  types.add_type<Task>("Task");
  types.add_type<TaskInputs>("TaskInputs");
  types.add_type<TaskResult>("TaskResult");
  types.add_type<SiteTransport::Envelope>("TransportEnvelope");
  expect_golden_samples({"wire", kWireProtocolVersion, kReleasedVersion}, types.samples);
}

}  // namespace
}  // namespace neap::formats
