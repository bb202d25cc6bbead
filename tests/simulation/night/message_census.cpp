#include "night/message_census.h"

#include <absl/strings/str_replace.h>
#include <cxxabi.h>

#include "../faults/directed/forwarding_network.h"
#include "membership/overlay_router.h"
#include "memory/body_messages.h"
#include "program/shard_messages.h"
#include "replication/protocol.h"
#include "scheduler/steal_messages.h"

namespace neap {
namespace {

/// By the value of Service.
constexpr std::array kServiceNames = {"membership", "replication", "scheduler", "gateway", "status",     "body",
                                      "recovery",   "offload",     "overlay",   "audit",   "checkpoint", "retry"};

template <class T>
const std::string& get_type_name() {
  static const std::string name = [] {
    const std::unique_ptr<char, decltype(&std::free)> text(
        ::abi::__cxa_demangle(typeid(T).name(), nullptr, nullptr, nullptr), &std::free);
    return absl::StrReplaceAll(text.get(), {{"neap::", ""}, {"replication::", ""}, {"std::", ""}});
  }();
  return name;
}

template <class T>
std::string describe_content(const T& /*content*/) {
  return get_type_name<T>().substr(0, get_type_name<T>().find(','));
}

std::string describe_content(const StealRequest& request) {
  return std::string("StealRequest, ") + std::array{"idle", "lifeline", "busy"}.at(static_cast<size_t>(request.kind));
}

std::string describe_content(const replication::LogSegment& segment) {
  return segment.is_body_stream ? "LogSegment, body stream" : "LogSegment";
}

std::string describe_content(const OwnerMessage& message) {
  return std::string(message.content.index() == 0 ? "permission request" : "token or frame for an anchor") +
         (message.is_forwarded ? ", forwarded" : "");
}

std::string describe_content(const AttemptEnvelope& envelope);

template <class... Types>
std::string describe_content(const std::variant<Types...>& variant) {
  return std::visit([](const auto& content) { return describe_content(content); }, variant);
}

std::string describe_content(const AttemptEnvelope& envelope) { return describe_content(envelope.message); }

}  // namespace

class MessageCensus::CountingNetwork final : public faults::ForwardingNetwork {
 public:
  CountingNetwork(Network& network, MessageCensus& census) : ForwardingNetwork(network), census_(census) {}

  void send_message(const Address& receiver, Port port, Priority priority, Message message) override {
    if (port == Port::kSite) {
      const auto envelope = decode<SiteTransport::Envelope>(message);
      count_message(describe_payload(envelope.service, envelope.payload, receiver), receiver, message);
    }
    ForwardingNetwork::send_message(receiver, port, priority, std::move(message));
  }

 private:
  void count_message(const std::string& type, const Address& receiver, const Message& message) {
    Total& total = census_.totals_[type];
    ++total.count;
    total.byte_count += message.get_byte_count();
    ++total.receiver_counts[receiver];
  }

  std::string describe_payload(Service service, const Message& payload, const Address& receiver) {
    switch (service) {
      case Service::kMembership:
        return describe_content(decode<MembershipMessage>(payload));
      case Service::kScheduler:
        return describe_content(decode<SchedulerMessage>(payload));
      case Service::kBody:
        return describe_content(decode<BodyMessage>(payload));
      case Service::kReplication: {
        const auto envelope = decode<replication::Envelope>(payload);
        if (const auto* channel = std::get_if<replication::ChannelSegment>(&envelope.payload)) {
          count_channel_contents(channel->segment, receiver);
        }
        return describe_content(envelope.payload);
      }
      case Service::kOverlay: {
        const std::optional<OverlayContent> content = decode<OverlayRouter::Packet>(payload).content;
        return "overlay: " +
               (content ? describe_payload(content->service, content->payload, receiver) : "acknowledgement");
      }
      default:
        return kServiceNames.at(static_cast<size_t>(service));
    }
  }

  void count_channel_contents(const replication::Segment& segment, const Address& receiver) {
    for (const Message& entry : segment.entries) {
      // A previewed entry is empty, and a pushed body is omitted.
      if (entry.header.empty() || std::ranges::any_of(entry.attachments, &Buffer::empty)) {
        continue;
      }
      for (const Message& message : decode<replication::PacketContents>(entry).messages) {
        count_message("in channel: " + describe_content(decode_shard_message(message)), receiver, message);
      }
    }
  }

  MessageCensus& census_;
};

std::unique_ptr<Network> MessageCensus::wrap_network(Network& network) {
  return std::make_unique<CountingNetwork>(network, *this);
}

cli::Json MessageCensus::list_totals() const {
  std::vector<cli::Json> totals;
  totals.reserve(totals_.size());
  for (const auto& [type, total] : totals_) {
    totals.push_back({{"type", type},
                      {"count", total.count},
                      {"byte_count", total.byte_count},
                      {"max_site_count", std::ranges::max(std::views::values(total.receiver_counts))}});
  }
  std::ranges::stable_sort(totals, std::greater(), [](const cli::Json& total) { return total.value("count", 0.0); });
  return totals;
}

}  // namespace neap
