#include "site/readmission_service.h"

#include <fmt/core.h>

#include "membership/working_sites.h"

namespace neap {

ReadmissionService::ReadmissionService(Membership& membership) : membership_(membership) {
  membership.add_view_handler([this](const ViewChange& /*change*/) { advance_readmissions(); });
}

void ReadmissionService::handle_request(client_protocol::ReadmitSite request, ReplyHandler on_reply) {
  membership_.synchronize_view([this, address = std::move(request.address), on_reply = std::move(on_reply)]() mutable {
    readmissions_.push_back({std::move(address), std::move(on_reply)});
    advance_readmissions();
  });
}

void ReadmissionService::advance_readmissions() {
  readmissions_.remove_if([this](Readmission& readmission) { return advance_readmission(readmission); });
}

bool ReadmissionService::advance_readmission(Readmission& readmission) {
  const View& view = membership_.get_view();
  bool is_known =
      std::ranges::any_of(view.sites, [&](const auto& entry) { return entry.second.address == readmission.address; });
  for (const auto& [site, suspension] : *view.suspensions) {
    if (const SiteInfo* member = view.find_site(site); member != nullptr && member->address == readmission.address) {
      membership_.propose_change(ReplaceSuspension{site, suspension});
      return false;
    }
  }
  for (const auto& [site, record] : *view.audit_records) {
    if (const SiteInfo* member = view.find_site(site);
        (member != nullptr ? member->address : record.address) != readmission.address) {
      continue;
    }
    if (!record.wrong_results.empty()) {
      propose_readmission(membership_, site);
      return false;
    }
    is_known = true;
  }
  if (is_known) {
    readmission.on_reply(catalog::Done{});
  } else {
    readmission.on_reply(client_protocol::Error{ClientError::Code::kNotFound,
                                                fmt::format("no site advertises the address {}", readmission.address)});
  }
  return true;
}

}  // namespace neap
