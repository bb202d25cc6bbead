#include "membership/quarantine.h"

namespace neap {
namespace {

constexpr uint64_t kMinQuarantineCount = 3;

AuditRecord get_audit_record(const View& view, SiteId site) {
  const auto found = view.audit_records->find(site);
  return found == view.audit_records->end() ? AuditRecord() : found->second;
}

void propose_record(Membership& membership, SiteId site, AuditRecord record) {
  ++record.version;
  membership.propose_change(ReplaceAuditRecord{site, std::move(record)});
}

/// A module that is impure too rarely for an audit to notice causes wrong results on all sites alike. So the threshold
/// rises with the mean count of the other sites in the modules of `record`.
uint64_t compute_quarantine_threshold(const View& view, SiteId site, const AuditRecord& record) {
  uint64_t site_count = 0;
  uint64_t wrong_result_count = 0;
  for (const auto& [other_site, info] : view.sites) {
    if (other_site != site && info.worker_count > 0 && !is_quarantined(view, other_site)) {
      ++site_count;
      for (const auto& [module_digest, count] : get_audit_record(view, other_site).wrong_result_counts) {
        wrong_result_count += record.wrong_result_counts.contains(module_digest) ? count : 0;
      }
    }
  }
  return kMinQuarantineCount + kMinQuarantineCount * wrong_result_count / std::max<uint64_t>(site_count, 1);
}

}  // namespace

bool is_quarantined(const View& view, SiteId site) {
  const auto found = view.audit_records->find(site);
  return found != view.audit_records->end() && found->second.is_quarantined;
}

uint64_t count_wrong_results(const View& view, SiteId site) {
  uint64_t total_count = 0;
  for (const auto& [module_digest, count] : get_audit_record(view, site).wrong_result_counts) {
    total_count += count;
  }
  return total_count;
}

SiteId find_quarantined_site(const View& view, const std::set<SiteId>& sites) {
  for (const auto& [site, record] : *view.audit_records) {
    if (record.is_quarantined && sites.contains(site)) {
      return site;
    }
  }
  return kNoSite;
}

void record_wrong_result(Membership& membership, SiteId site, const Sha256Digest& module_digest) {
  const View& view = membership.get_view();
  AuditRecord record = get_audit_record(view, site);
  if (record.is_quarantined || !view.sites.contains(site)) {
    return;
  }
  record.address = view.sites.at(site).address;
  ++record.wrong_result_counts[module_digest];
  record.is_quarantined = count_wrong_results(view, site) + 1 >= compute_quarantine_threshold(view, site, record);
  propose_record(membership, site, std::move(record));
}

void dismiss_wrong_results(Membership& membership, const Sha256Digest& module_digest) {
  for (auto [site, record] : *membership.get_view().audit_records) {
    if (!record.is_quarantined && record.wrong_result_counts.erase(module_digest) > 0) {
      propose_record(membership, site, std::move(record));
    }
  }
}

void propose_readmission(Membership& membership, SiteId site) {
  const AuditRecord record = get_audit_record(membership.get_view(), site);
  propose_record(membership, site, {record.version, record.address});
}

}  // namespace neap
