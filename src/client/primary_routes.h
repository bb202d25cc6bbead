// Lets a client skip the selected site, and call the primary of a catalog shard itself. That saves a round trip.
//
// An answer names the primary that the site forwarded the call to, with all its shards. A primary that is named often
// is pinged, and gets the calls for its shards once it answers as ready. If it then falls silent, is no longer ready or
// disconnects, it is avoided for a while. Every site can forward every call, so a stale route costs only a hop.
#pragma once

#include <map>
#include <optional>

#include "client/client_protocol.h"
#include "platform/event_loop.h"

namespace neap {

/// Returns the shard of a request that gains from a direct route, or else kNoShard.
ShardId find_routed_shard(const client_protocol::Request& request);

class PrimaryRoutes {
 public:
  PrimaryRoutes(EventLoop& loop, Network& network) : loop_(loop), network_(network) {}

  /// Returns null unless the primary of `shard` is known and usable.
  const Address* find_route(ShardId shard) const;
  /// Records an answer of `byte_count` bytes that named `route`.
  void record_route(const client_protocol::Route& route, size_t byte_count);

  /// These return true if `site` had a route and has lost it, so that its open calls must be sent elsewhere.
  [[nodiscard]] bool handle_pong(const Address& site, const client_protocol::Pong& pong);
  bool avoid_site(const Address& site);
  /// Call it on each tick for each site with open calls.
  [[nodiscard]] bool handle_tick(const Address& site, const std::vector<client_protocol::CallId>& calls_to_explain);

 private:
  struct Site {
    enum class State : uint8_t { kUnused, kPinged, kUsable };

    State state = State::kUnused;
    uint32_t forwarded_count = 0;
    uint32_t silent_tick_count = 0;
    TimePoint retry_time = TimePoint::min();
  };

  void send_ping(const Address& site, const std::vector<client_protocol::CallId>& calls_to_explain);

  EventLoop& loop_;
  Network& network_;
  std::map<ShardId, Address> primaries_;
  std::map<Address, Site> sites_;
};

}  // namespace neap
