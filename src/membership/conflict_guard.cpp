#include "membership/conflict_guard.h"

#include <fmt/format.h>

#include "membership/view_editing.h"

namespace neap {
namespace {

constexpr Duration kQueryTimeout = std::chrono::seconds(1);
constexpr Duration kLocalQueryInterval = std::chrono::seconds(5);

/// Returns whether `view` lists `process`, and shows that `origin` joined later or is no member.
bool has_joined_earlier(const View& view, const ProcessId& process, const Origin& origin) {
  if (!view.has_process(process)) {
    return false;
  }
  return view.has_process(origin.process)
             ? view.sites.at(process.site).join_view_number < view.sites.at(origin.process.site).join_view_number
             : origin.view_number <= view.number;
}

}  // namespace

ConflictGuard::ConflictGuard(Platform& platform, const ViewReplica& replica, SiteTransport& transport,
                             RequestSender& sender, Callback on_conflict)
    : platform_(platform),
      replica_(replica),
      transport_(transport),
      sender_(sender),
      on_conflict_(std::move(on_conflict)),
      query_timer_(platform.loop) {
  platform_.network.add_disconnect_handler(
      [this](const Address& address, DisconnectReason reason, const std::string& /*detail*/) {
        if (address != awaited_original_ || reason == DisconnectReason::kRefused) {
          finish_query(address);
        }
      });
  handle_view();
  schedule_local_query();
}

void ConflictGuard::handle_view() {
  const View& view = replica_.get_view();
  const ProcessId& process = replica_.get_process();
  const Address& local_address = platform_.network.get_local_address();
  for (const auto& [site, info] : view.sites) {
    if (info.process == process || (site != process.site && info.address != local_address) || !conflict_.empty()) {
      continue;
    }
    if (replica_.was_admitted() &&
        (site == process.site || (info.is_live() && view.has_process(process) &&
                                  info.join_view_number < view.sites.at(process.site).join_view_number))) {
      refuse_local_process(site, info.address);
    } else if (!replica_.was_admitted() && info.is_live() && queried_processes_.insert(info.process).second) {
      send_query(info.address);
    }
  }
  update_awaited_original();
}

void ConflictGuard::update_awaited_original() {
  const SiteInfo* info = replica_.get_view().find_site(replica_.get_process().site);
  if (info == nullptr || replica_.was_admitted() || !conflict_.empty()) {
    awaited_original_.clear();
  } else if (std::exchange(checked_original_, info->process) != info->process) {
    awaited_original_.clear();
    if (replica_.predates_process(info->process) && info->address != platform_.network.get_local_address()) {
      awaited_original_ = info->address;
      send_query(awaited_original_);
    }
  }
}

void ConflictGuard::handle_query_timeout() {
  awaited_addresses_.clear();
  if (awaited_original_.empty()) {
    sender_.set_announcement_postponed(false);
  } else {
    send_query(awaited_original_);
  }
}

void ConflictGuard::send_query(const Address& address) {
  awaited_addresses_.insert(address);
  sender_.set_announcement_postponed(true);
  transport_.send_identity_message(address, IdentityQuery{address});
  query_timer_.start(kQueryTimeout, [this] { handle_query_timeout(); });
}

void ConflictGuard::schedule_local_query() {
  local_query_timer_.start(kLocalQueryInterval, [this] {
    if (!replica_.was_admitted()) {
      const Address& address = platform_.network.get_local_address();
      transport_.send_identity_message(address, IdentityQuery{address});
      schedule_local_query();
    }
  });
}

void ConflictGuard::handle_query(const Origin& origin, const IdentityQuery& query) {
  const ProcessId& process = replica_.get_process();
  const Address& address = platform_.network.get_local_address();
  if (origin.process == process) {
    finish_query(query.address);
  } else if ((origin.address == address && query.address == address) ||
             (origin.process.site == process.site && has_joined_earlier(replica_.get_view(), process, origin))) {
    send_notice(origin, process.site, address);
  } else {
    transport_.send_identity_message(origin.address, IdentityReply{query});
  }
}

void ConflictGuard::observe_origin(const Origin& origin) {
  if (origin.relay != kNoSite) {
    return;
  }
  if (address_uses_.size() > 2 * kMaxSiteCount) {
    address_uses_.clear();
  }
  AddressUse& use = address_uses_[origin.address];
  if (use.current != origin.process) {
    const bool has_alternated = use.previous == origin.process;
    use = {.current = origin.process, .previous = use.current};
    if (has_alternated && has_joined_earlier(replica_.get_view(), use.previous, origin)) {
      send_notice(origin, use.previous.site, origin.address);
    }
  }
}

void ConflictGuard::send_notice(const Origin& origin, SiteId other_site, const Address& other_address) {
  platform_.logger.warn("refusing a process at {}: it has the {} of the running site at {}", origin.address,
                        origin.process.site == other_site ? "data directory" : "address", other_address);
  transport_.send_identity_message(origin.address, ConflictNotice{origin.process, other_site, other_address});
}

void ConflictGuard::handle_notice(const Origin& origin, const ConflictNotice& notice) {
  const ProcessId& process = replica_.get_process();
  const View& view = replica_.get_view();
  // The view that has admitted this process since then refuses the other one.
  const bool is_obsolete = notice.other_site == process.site && view.has_process(process) &&
                           origin.view_number < view.sites.at(process.site).join_view_number;
  if (notice.refused_process == process && !is_obsolete) {
    refuse_local_process(notice.other_site, notice.other_address);
  }
}

void ConflictGuard::finish_query(const Address& address) {
  if (address == awaited_original_) {
    awaited_original_.clear();
  }
  if (awaited_addresses_.erase(address) != 0 && awaited_addresses_.empty()) {
    query_timer_.cancel();
    sender_.set_announcement_postponed(false);
  }
}

void ConflictGuard::refuse_local_process(SiteId other_site, const Address& other_address) {
  if (other_site == replica_.get_process().site) {
    conflict_ = fmt::format(
        "this site and the one at {} run on copies of one data directory: empty the data directory of the machine "
        "that got the copy, so that it joins as a new site, and start this site again",
        other_address);
  } else {
    conflict_ = fmt::format(
        "another running site advertises the address {}: give each machine a unique host name, or pass a unique "
        "--advertise, and start this site again",
        other_address);
  }
  awaited_addresses_.clear();
  query_timer_.cancel();
  sender_.stop_announcements();
  platform_.reach_fault_point("membership.conflict_found");
  on_conflict_();
}

}  // namespace neap
