// Finds a site that audits one result, and tries further ones until a site has compared it.
//
// A short task goes to the shard's backup at once. A long one delays its program if it queues behind another or is run
// twice. So it is offered to its origin's successor, which gives each site one. Two more sites may take it if that
// stays busy or is slow. At first the audit may use only idle workers. Once it is *awaited*, it takes the next free
// worker, and is started on further sites at growing intervals.
#pragma once

#include "repetition/repetition_placer.h"
#include "repetition/result_checker.h"

namespace neap {

class RemoteAudit final : private RemoteRepetition::Listener {
 public:
  struct Options {
    uint64_t input_digest = 0;
    uint32_t microthread = 0;
    uint32_t effect_bits = 0;  ///< See AuditClass.
    ShardId shard = kNoShard;  ///< Its backup is preferred.
    /// May replace the large inputs of the first run, if that goes to the backup, by references.
    std::function<void(repetition::Start& start)> insert_references;
    /// See ResultChecker::confirm_result(). It may destroy the audit.
    std::function<void(uint64_t digest)> on_end;
    std::function<void()> on_auditor_loss;  ///< has_auditor() has become false.
    std::function<void()> on_damage;        ///< No site can run the audit, since its inputs are damaged.
  };

  /// Larger inputs would occupy the link just when the attempt spreads.
  static constexpr size_t kMaxPromptInputBytes = size_t{8} << 20U;

  /// Sends nothing yet.
  RemoteAudit(RepetitionPlacer& placer, ClaimedResult claim, Options options);

  const RepeatableTask& get_task() const { return claim_.task; }
  bool has_small_inputs() const;
  /// Returns how long an auditor of the origin's speed needs, with a margin.
  Duration compute_reply_time() const;
  /// Returns whether any site can run the task now.
  bool has_auditor() const { return has_auditor_; }
  bool is_awaited() const { return is_awaited_; }

  /// Offers a long audit, or starts a short one on a further site.
  void request_run();
  /// Makes the audit awaited, with a first run on `server`. Returns false if it has had a run, or `server` is
  /// unsuitable.
  bool start_first_run(SiteId server);
  /// Calls mark_awaited() after `delay`, instead of at an earlier call's time.
  void schedule_wait(Duration delay);
  void mark_awaited();

 private:
  void handle_acceptance(SiteId server, Duration run_time) override;
  void handle_completion(SiteId server, std::vector<uint64_t> digests, std::optional<Message> result) override;
  void handle_loss(SiteId server) override;
  void handle_view_change() override;

  Duration get_run_time() const { return Duration(claim_.task.run_time_ns); }
  RepetitionPurpose get_purpose() const;
  /// Returns up to `count` sites that may audit the task and have no run of it, best first.
  std::vector<SiteId> list_auditors(size_t count, SiteId previous_site) const;
  void send_offers();
  void start_next_run();
  void start_run(SiteId server);

  RepetitionPlacer& placer_;
  ClaimedResult claim_;
  Options options_;
  RemoteRepetition remote_{placer_, *this, /*is_audit=*/true};
  std::set<SiteId> excluded_sites_{claim_.origin};  ///< Also those on which the task has failed.
  bool has_auditor_ = placer_.find_next_working_site(kNoSite, excluded_sites_) != kNoSite;
  bool is_awaited_ = false;
  bool has_ended_ = false;
  std::optional<TimePoint> first_offer_time_;
  SiteId last_auditor_ = kNoSite;
  SiteId slow_auditor_ = kNoSite;  ///< Its run does not end the search for a faster site.
  uint32_t awaited_start_count_ = 0;
  uint32_t loss_count_ = 0;
  Timer wait_timer_{placer_.get_platform().loop};
  Timer offer_timer_{placer_.get_platform().loop};
  Timer start_timer_{placer_.get_platform().loop};
};

}  // namespace neap
