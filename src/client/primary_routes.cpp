#include "client/primary_routes.h"

#include "catalog/request_routing.h"

namespace neap {
namespace {

/// A handshake costs as much as a few forwarded calls, so a short-lived client makes none.
constexpr uint32_t kMinForwardedCount = 3;
constexpr uint32_t kMaxSilentTickCount = 5;
constexpr Duration kAvoidanceTime = std::chrono::seconds(10);

}  // namespace

ShardId find_routed_shard(const client_protocol::Request& request) {
  return client_protocol::is_catalog_request_of<catalog::PutItem, catalog::PutPart, catalog::DeleteItem,
                                                catalog::GetItem, catalog::PutInput, catalog::GetOutput,
                                                catalog::PinBody, catalog::GetResultBlock>(request)
             ? get_request_shard(std::get<catalog::Request>(request))
             : kNoShard;
}

const Address* PrimaryRoutes::find_route(ShardId shard) const {
  const auto primary = primaries_.find(shard);
  const auto site = primary == primaries_.end() ? sites_.end() : sites_.find(primary->second);
  return site != sites_.end() && site->second.state == Site::State::kUsable ? &site->first : nullptr;
}

void PrimaryRoutes::record_route(const client_protocol::Route& route, size_t byte_count) {
  if (sites_.size() > size_t{2} * kCatalogShardCount) {
    std::erase_if(sites_, [](const auto& entry) { return entry.second.state == Site::State::kUnused; });
  }
  for (const ShardId shard : route.shards) {
    primaries_[shard] = route.address;
  }
  Site& site = sites_[route.address];
  if (site.state == Site::State::kUnused && loop_.get_time() >= site.retry_time &&
      (++site.forwarded_count >= kMinForwardedCount || byte_count >= client_protocol::kLargeAnswerBytes)) {
    site.state = Site::State::kPinged;
    send_ping(route.address, {});
  }
}

bool PrimaryRoutes::handle_pong(const Address& site, const client_protocol::Pong& pong) {
  if (pong.readiness != client_protocol::Readiness::kReady) {
    return avoid_site(site);
  }
  if (const auto entry = sites_.find(site); entry != sites_.end() && entry->second.state != Site::State::kUnused) {
    entry->second = {Site::State::kUsable};
  }
  return false;
}

bool PrimaryRoutes::avoid_site(const Address& site) {
  const auto entry = sites_.find(site);
  return entry != sites_.end() &&
         std::exchange(entry->second, {.retry_time = loop_.get_time() + kAvoidanceTime}).state == Site::State::kUsable;
}

bool PrimaryRoutes::handle_tick(const Address& site, const std::vector<client_protocol::CallId>& calls_to_explain) {
  const uint32_t silent_tick_count = sites_.at(site).silent_tick_count++;
  if (silent_tick_count == 0) {
    send_ping(site, calls_to_explain);
  }
  return silent_tick_count >= kMaxSilentTickCount && avoid_site(site);
}

void PrimaryRoutes::send_ping(const Address& site, const std::vector<client_protocol::CallId>& calls_to_explain) {
  client_protocol::send_message(network_, site, encode_client_message(client_protocol::Ping{0, calls_to_explain}));
}

}  // namespace neap
