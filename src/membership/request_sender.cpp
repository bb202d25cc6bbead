#include "membership/request_sender.h"

#include <absl/algorithm/container.h>

#include "membership/disk_withdrawal.h"
#include "membership/large_pool.h"
#include "membership/view_disseminator.h"
#include "membership/view_editing.h"

namespace neap {
namespace {

constexpr Duration kMinRetryInterval = std::chrono::milliseconds(250);
constexpr Duration kMaxRetryInterval = std::chrono::seconds(1);
/// Half of a large pool may leave at once, or report a silent voter. Its repeated requests would keep a slow leader
/// from serving any.
constexpr Duration kBackoffIntervalPerSite = std::chrono::milliseconds(150);
constexpr Duration kMaxBackoffInterval = std::chrono::seconds(16);
/// Sites are often started together with their seed, which listens a moment later.
constexpr Duration kFirstDialInterval = std::chrono::milliseconds(15);
/// An overdue request opens connections. In a large cluster the usual cause is overload, to which they would add.
constexpr Duration kOverdueTimePerSite = std::chrono::milliseconds(10);
constexpr Duration kMaxOverdueTime = std::chrono::seconds(5);

}  // namespace

RequestSender::RequestSender(EventLoop& loop, SiteInfo announcement, const ViewReplica& replica,
                             RoutingMessenger& messenger, const FailureDetector& detector, SeedDialer& dialer,
                             RequestForwarder& forwarder)
    : loop_(loop),
      announcement_(std::move(announcement)),
      replica_(replica),
      view_(replica.get_view()),
      messenger_(messenger),
      detector_(detector),
      dialer_(dialer),
      forwarder_(forwarder),
      retry_interval_(kFirstDialInterval),
      send_timer_(loop),
      retry_timer_(loop) {
  retry_timer_.start(Duration::zero(), [this] { handle_retry_timeout(view_.number); });
  messenger_.add_interruption_handler([this](SiteId peer) {
    // A site that is not a member gets no view that would replace its parent.
    if (peer == parent_ && !replica_.was_admitted()) {
      parent_ = kNoSite;
      pending_time_ = kMaxOverdueTime;
      mark_all_unsent();
      schedule_send();
    }
  });
}

void RequestSender::announce_state(SiteState state) {
  announcement_.state = state;
  if (retry_interval_ > kMaxRetryInterval) {
    reset_retries();
  }
  is_announcement_sent_ = false;
  schedule_send();
}

void RequestSender::announce_profile(const SiteProfile& profile) {
  if (std::exchange(announcement_.profile, profile) != profile) {
    is_announcement_sent_ = false;
    schedule_send();
  }
}

void RequestSender::set_announcement_postponed(bool is_postponed) {
  is_announcement_postponed_ = is_postponed;
  if (!is_postponed) {
    schedule_send();
  }
}

void RequestSender::set_disk_stalled(bool is_stalled) {
  if (std::exchange(is_disk_stalled_, is_stalled) != is_stalled) {
    is_announcement_sent_ = false;
    schedule_send();
  }
}

void RequestSender::propose_change(const ViewProposal& proposal) {
  if (is_proposal_pending(view_, proposal) && !absl::c_linear_search(unsent_proposals_, proposal) &&
      !absl::c_linear_search(sent_proposals_, proposal)) {
    unsent_proposals_.push_back(proposal);
    schedule_send();
  }
}

void RequestSender::synchronize_view(Callback on_current) {
  next_read_callbacks_.push_back(std::move(on_current));
  schedule_send();
}

void RequestSender::schedule_send() {
  if (!send_timer_.is_pending()) {
    send_timer_.start(Duration::zero(), [this] { send_requests(); });
  }
}

void RequestSender::handle_view(const ViewChange& change) {
  const auto is_decided = [this](const ViewProposal& proposal) { return !is_proposal_pending(view_, proposal); };
  std::erase_if(unsent_proposals_, is_decided);
  std::erase_if(sent_proposals_, is_decided);
  const bool is_new_term = std::exchange(term_, view_.term) != view_.term;
  complete_read();
  if (!has_pending_requests()) {
    reset_retries();
  } else if (is_new_term || absl::c_binary_search(change.sites, announcement_.process.site)) {
    // The leader ignores what this site sent before it knew its own entry.
    reset_retries();
    mark_all_unsent();
    schedule_send();
  } else if (parent_ != kNoSite && !view_.is_site_live(parent_)) {
    parent_ = kNoSite;
    mark_all_unsent();
    schedule_send();
  } else if (!retry_timer_.is_pending()) {
    schedule_send();
  }
}

void RequestSender::handle_read_reply(uint64_t view_number, const ReadReply& reply) {
  if (read_ && read_->read_id == reply.read_id && !read_->view_number) {
    read_->view_number = view_number;
    complete_read();
  }
}

bool RequestSender::is_withdrawing() const {
  // A leave is announced first, since the view may refuse the withdrawal.
  const SiteInfo* info = view_.find_site(announcement_.process.site);
  const bool is_leave_announced =
      announcement_.state == SiteState::kLeaving && info != nullptr && info->state != SiteState::kActive;
  return is_disk_stalled_ && (announcement_.state == SiteState::kActive || is_leave_announced);
}

bool RequestSender::needs_announcement() const {
  if (!is_announcing_) {
    return false;
  }
  if (is_withdrawing()) {
    return view_.has_process(announcement_.process) && may_withdraw(view_, announcement_.process.site);
  }
  const SiteInfo* info = view_.find_site(announcement_.process.site);
  if (info == nullptr) {
    return announcement_.state == SiteState::kActive;
  }
  if (info->state == SiteState::kActive && info->profile != announcement_.profile) {
    return true;
  }
  // The leader itself turns a leaving voter into an offline one.
  return info->process != announcement_.process ||
         (info->state != announcement_.state && info->state != SiteState::kOffline);
}

bool RequestSender::has_pending_requests() const {
  return needs_announcement() || !unsent_proposals_.empty() || !sent_proposals_.empty() || read_ ||
         !detector_.get_reports().empty();
}

Duration RequestSender::get_overdue_time() const {
  // A new site cannot tell from its view how many others are joining.
  const bool is_new_site = !view_.sites.contains(announcement_.process.site);
  return is_new_site ? kMaxOverdueTime
                     : std::min<Duration>(kOverdueTimePerSite * std::ssize(view_.sites), kMaxOverdueTime);
}

bool RequestSender::should_bypass_tree() const {
  const bool is_overdue = pending_time_ >= get_overdue_time();
  // Sites go offline when the whole cluster stops, and the tree with it.
  return is_overdue || announcement_.state == SiteState::kOffline || view_.leader == announcement_.process.site;
}

void RequestSender::send_requests() {
  ChangeRequest request{.proposals = std::exchange(unsent_proposals_, {}), .failures = detector_.get_reports()};
  absl::c_copy(request.proposals, std::back_inserter(sent_proposals_));
  if (needs_announcement() && replica_.is_id_synced() && !is_announcement_postponed_ &&
      !std::exchange(is_announcement_sent_, true)) {
    request.announcement = announcement_;
    request.announcement->state = is_withdrawing() ? SiteState::kSuspect : announcement_.state;
  }
  const bool has_changes = request.announcement || !request.proposals.empty();
  if (!request.failures.empty() || (has_changes && should_bypass_tree())) {
    messenger_.send_membership_message(view_.leader, std::move(request));
  } else if (has_changes) {
    parent_ = get_tree_parent(view_, announcement_.process.site);
    forwarder_.forward_batch({{{.sender_view_number = view_.number, .request = std::move(request)}}});
  }
  send_read();
  if (!retry_timer_.is_pending() && has_pending_requests()) {
    retry_timer_.start(retry_interval_, [this, view_number = view_.number] { handle_retry_timeout(view_number); });
  }
}

void RequestSender::send_read() {
  if (!read_ && !next_read_callbacks_.empty()) {
    // The id is random, so a reply to a previous incarnation does not match.
    read_ = Read{.read_id = loop_.generate_random(), .callbacks = std::exchange(next_read_callbacks_, {})};
  }
  if (read_ && !std::exchange(read_->is_sent, true)) {
    messenger_.send_membership_message(view_.leader, ReadRequest{.read_id = read_->read_id});
  }
}

void RequestSender::mark_all_unsent() {
  is_announcement_sent_ = false;
  unsent_proposals_.insert(unsent_proposals_.begin(), sent_proposals_.begin(), sent_proposals_.end());
  sent_proposals_.clear();
  if (read_) {
    read_->is_sent = false;
  }
}

void RequestSender::handle_retry_timeout(uint64_t previous_view_number) {
  if (!has_pending_requests()) {
    reset_retries();
    return;
  }
  // A leader that is only busy is the common case, and new connections would add to its load.
  pending_time_ += retry_interval_;
  const bool is_overdue =
      retry_interval_ >= kMaxRetryInterval && (pending_time_ >= get_overdue_time() || !detector_.get_reports().empty());
  if (view_.number == previous_view_number) {
    dialer_.dial_seeds();
    if (is_overdue || term_ == 0) {
      dialer_.dial_members();
    }
  }
  if (is_overdue && view_.leader != kNoSite && view_.leader != announcement_.process.site) {
    messenger_.probe_peer(view_.leader);
  }
  mark_all_unsent();
  const bool backs_off = is_large_pool(view_) && replica_.was_admitted() &&
                         !view_.is_voter(announcement_.process.site) &&
                         (announcement_.state == SiteState::kLeaving ||
                          (announcement_.state == SiteState::kActive && view_.number == previous_view_number));
  retry_interval_ =
      std::min(2 * retry_interval_, backs_off ? std::clamp<Duration>(kBackoffIntervalPerSite * std::ssize(view_.sites),
                                                                     kMaxRetryInterval, kMaxBackoffInterval)
                                              : kMaxRetryInterval);
  send_requests();
}

void RequestSender::complete_read() {
  // The other layers see no view before the one that admits this process.
  if (!read_ || !read_->view_number || view_.number < *read_->view_number || !replica_.was_admitted()) {
    return;
  }
  std::vector<Callback> callbacks = std::move(read_->callbacks);
  read_.reset();
  if (!has_pending_requests()) {
    reset_retries();
  }
  schedule_send();
  for (Callback& callback : callbacks) {
    callback();
  }
}

void RequestSender::reset_retries() {
  retry_timer_.cancel();
  retry_interval_ = kMinRetryInterval;
  pending_time_ = {};
}

}  // namespace neap
