// Chooses the site through which a client sends its calls.
//
// The candidates are the seed addresses and a sample of the members that sites have reported. The first candidate to
// answer a ping is selected. While there is none, or it is silent or not ready, the other candidates are pinged in
// turn, and one that answers better replaces it. Only pings are timed, never calls, so a slow transfer keeps its site;
// and a site is given up only for a better one or when its connection breaks.
//
// The selected site may have been excluded by a recovery without knowing it. The sites that know are then not active in
// its view. So the seeds that it does not list are pinged too: before the first call, which waits briefly for them, and
// periodically after it.
#pragma once

#include <optional>

#include "client/client_protocol.h"
#include "platform/event_loop.h"

namespace neap {

class SiteSelector {
 public:
  /// The period of handle_tick() while there are calls.
  static constexpr Duration kTickInterval = std::chrono::milliseconds(100);

  /// `seed_addresses` is not empty, and is tried in order.
  SiteSelector(EventLoop& loop, Network& network, const std::vector<Address>& seed_addresses);

  /// Returns an empty address if no site is selected.
  const Address& get_selected_address() const { return selected_address_; }
  client_protocol::Readiness get_readiness() const { return readiness_; }
  size_t get_candidate_count() const { return candidates_.size(); }
  bool has_reached_site() const { return has_reached_site_; }
  bool awaits_unlisted_seeds() const;
  /// Estimates the wall clock of the selected site.
  int64_t get_site_unix_time_ms() const;
  /// Returns why a call may be unanswered, for an error message.
  std::string describe_problem() const;
  /// Returns the error message if sites have rejected the client's key or version, and no other is likely to accept it.
  std::optional<std::string> find_rejection() const;

  /// Starts to look for a site, or refreshes what is known of the selected one, without waiting for a tick.
  void prepare_for_call();
  /// If no site is selected, pings one that has not failed yet. An idle client thus follows a pool that changes.
  void reconnect_while_idle();
  void handle_tick(std::vector<client_protocol::CallId> calls_to_explain);
  void handle_pong(const Address& sender, const client_protocol::Pong& pong);
  void handle_disconnect(const Address& peer, DisconnectReason reason, const std::string& detail);
  /// Beyond a limit, the members that were added first are forgotten.
  void add_members(const std::vector<Address>& addresses);
  /// Undoes the lengthening of the silence limit by earlier failovers.
  void reset_silence_limit() { max_silent_tick_count_ = kInitialSilentTickCount; }

 private:
  static constexpr uint32_t kInitialSilentTickCount = 10;

  struct Candidate {
    Address address;
    std::optional<TimePoint> last_ping_time;
    bool is_ping_unanswered = false;
    bool has_rejected = false;
    bool is_awaited = false;  ///< See awaits_unlisted_seeds().
    std::string failure;      ///< Of the last connection; empty once the site answers.
  };

  Candidate* find_candidate(const Address& address);
  bool is_selected_site_silent() const { return silent_tick_count_ >= max_silent_tick_count_; }
  bool send_ping_if_due(Candidate& candidate, Duration interval,
                        std::vector<client_protocol::CallId> calls_to_explain = {});
  void probe_next_candidate();
  void ping_unlisted_seeds(const std::vector<Address>& member_addresses);

  EventLoop& loop_;
  Network& network_;
  uint64_t member_sample_seed_;
  std::vector<Candidate> candidates_;  ///< The seeds come first.
  size_t seed_count_ = 0;
  size_t next_probe_index_ = 0;
  bool has_reached_site_ = false;
  std::optional<TimePoint> seed_check_time_;
  TimePoint seed_deadline_;
  size_t next_seed_index_ = 0;

  Address selected_address_;
  client_protocol::Readiness readiness_ = client_protocol::Readiness::kNotAdmitted;
  std::string readiness_reason_;
  int64_t pong_unix_time_ms_ = 0;
  TimePoint pong_time_;
  /// Ticks since the selected site's last pong. Ticks are counted rather than time, so that a pause of the client's own
  /// process is not blamed on the site.
  uint32_t silent_tick_count_ = 0;
  uint32_t max_silent_tick_count_ = kInitialSilentTickCount;
};

}  // namespace neap
