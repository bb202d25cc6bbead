#include "faults/bulk_work_check.h"

#include "faults/check_failure.h"
#include "faults/directed/forwarding_network.h"
#include "replication/protocol.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;

/// Probes and polls are smaller, and do not wait for capacity.
constexpr size_t kMinLimitedBytes = 512;

bool is_limited(Port port, const Message& message) {
  if (port != Port::kSite || message.get_byte_count() < kMinLimitedBytes || !message.is_intact()) {
    return false;
  }
  const auto envelope = decode<SiteTransport::Envelope>(message);
  if (envelope.priority == Priority::kControl || envelope.relay != kNoSite) {
    return false;
  }
  if (envelope.service != Service::kReplication) {
    return envelope.service == Service::kGateway || envelope.service == Service::kCheckpoint;
  }
  const replication::Payload payload = decode<replication::Envelope>(envelope.payload).payload;
  return std::holds_alternative<replication::LogSegment>(payload) ||
         std::holds_alternative<replication::ChannelSegment>(payload);
}

class QueueCheckingNetwork final : public ForwardingNetwork {
 public:
  explicit QueueCheckingNetwork(Platform& platform)
      : ForwardingNetwork(platform.network), limit_bytes_(platform.limits->max_queued_bytes) {}

  void send_message(const Address& receiver, Port port, Priority priority, Message message) override {
    const size_t queued_bytes = get_queued_bytes(receiver, priority);
    Queue& queue = queues_[{receiver, priority}];
    queue.shrink_to(queued_bytes);
    const bool is_message_limited = is_limited(port, message);
    if (is_message_limited && queue.limited_bytes >= limit_bytes_) {
      fail_check("send_queue", fmt::format("{} adds to {} bytes for {}, although the limit is {}", get_local_address(),
                                           queue.limited_bytes, receiver, limit_bytes_));
    }
    ForwardingNetwork::send_message(receiver, port, priority, std::move(message));
    queue.add_message(get_queued_bytes(receiver, priority) - queued_bytes, is_message_limited);
  }

 private:
  struct Queue {
    std::deque<std::pair<size_t, bool>> messages;  ///< The unsent bytes of each, and whether it is limited.
    size_t total_bytes = 0;
    size_t limited_bytes = 0;

    void add_message(size_t byte_count, bool is_message_limited) {
      messages.emplace_back(byte_count, is_message_limited);
      total_bytes += byte_count;
      limited_bytes += is_message_limited ? byte_count : 0;
    }

    void shrink_to(size_t byte_count) {
      while (!messages.empty() && (total_bytes > byte_count || messages.front().first == 0)) {
        auto& [unsent_bytes, is_message_limited] = messages.front();
        const size_t sent_bytes = std::min(unsent_bytes, total_bytes - byte_count);
        unsent_bytes -= sent_bytes;
        total_bytes -= sent_bytes;
        limited_bytes -= is_message_limited ? sent_bytes : 0;
        if (unsent_bytes == 0) {
          messages.pop_front();
        }
      }
    }
  };

  size_t limit_bytes_;
  std::map<std::pair<Address, Priority>, Queue> queues_;
};

}  // namespace

void draw_bulk_work_options(RandomSource& random, SimulatedClusterOptions& options) {
  options.host.limits.max_queued_bytes = random.draw_value({1, 1 << 12, 1 << 18});
  options.host.limits.max_requested_block_bytes = random.draw_value({1, 1 << 16, 1 << 22});
  options.host.record_cpu_time = random.draw_value<Duration>({2us, 100us, 2ms});
  options.host.kibibyte_cpu_time = random.draw_value<Duration>({1us, 20us});
  options.wrap_network = [](Platform& platform) { return std::make_unique<QueueCheckingNetwork>(platform); };
}

void check_slow_failover(SimulatedCluster& cluster, RandomSource& random) {
  SimulatedClient& client = cluster.add_client();
  for (int index = 0; index < 20; ++index) {
    client.put_item(fmt::format("slow_failover/{}", index), "value");
  }
  std::vector<size_t> indexes;
  for (size_t index = 0; index < cluster.get_site_count(); ++index) {
    if (cluster.is_running(index)) {
      indexes.push_back(index);
    }
  }
  SimulatedHost& slow_host = cluster.get_host(indexes.at(random.draw_index(indexes.size())));
  HostOptions options = slow_host.get_options();
  options.record_cpu_time = 1s;
  slow_host.set_options(options);
  const size_t paused_index = indexes.at(random.draw_index(indexes.size()));
  SimulatedHost& paused_host = cluster.get_host(paused_index);
  const SiteId paused_site = cluster.get_site(paused_index).get_report().process.site;
  const uint64_t first_view_number = cluster.get_site(paused_index).get_view().number;
  paused_host.pause_process();
  cluster.get_simulator().schedule_timer(4s, [&paused_host] { paused_host.resume_process(); });
  for (Duration time{}; time < 20s; time += 100ms) {
    cluster.get_simulator().run_for(100ms);
    for (const size_t index : indexes) {
      for (const auto& [site, info] : cluster.get_site(index).get_view().sites) {
        if (site != paused_site && info.state == SiteState::kSuspect && info.state_view_number > first_view_number) {
          fail_check("healthy_site", fmt::format("{} became suspect while it restored shards", info.address));
        }
      }
    }
  }
}

}  // namespace neap::faults
