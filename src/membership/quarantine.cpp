#include "membership/quarantine.h"

namespace neap {
namespace {

/// A module that deviates rarely and at random makes either side of an audit lose, and a loss clears the counts of the
/// other side. So the chance that such a module gives one site this many wrong runs in a row is 1 in 2^20.
constexpr WrongResults kQuarantineThreshold{.task_count = 3, .run_count = 20};

AuditRecord get_audit_record(const View& view, SiteId site) {
  const auto found = view.audit_records->find(site);
  return found == view.audit_records->end() ? AuditRecord() : found->second;
}

void propose_record(Membership& membership, SiteId site, AuditRecord record) {
  ++record.version;
  membership.propose_change(ReplaceAuditRecord{site, std::move(record)});
}

WrongResults sum_wrong_results(const AuditRecord& record) {
  WrongResults total;
  for (const auto& [module_digest, counts] : record.wrong_results) {
    total = {total.task_count + counts.task_count, total.run_count + counts.run_count};
  }
  return total;
}

}  // namespace

bool is_quarantined(const View& view, SiteId site) {
  const auto found = view.audit_records->find(site);
  return found != view.audit_records->end() && found->second.is_quarantined;
}

uint64_t count_wrong_results(const View& view, SiteId site) {
  return sum_wrong_results(get_audit_record(view, site)).task_count;
}

SiteId find_quarantined_site(const View& view, const std::set<SiteId>& sites) {
  for (const auto& [site, record] : *view.audit_records) {
    if (record.is_quarantined && sites.contains(site)) {
      return site;
    }
  }
  return kNoSite;
}

void record_wrong_result(Membership& membership, SiteId site, const Sha256Digest& module_digest, uint32_t run_count) {
  const View& view = membership.get_view();
  AuditRecord record = get_audit_record(view, site);
  if (record.is_quarantined || !view.sites.contains(site)) {
    return;
  }
  record.address = view.sites.at(site).address;
  ++record.wrong_results[module_digest].task_count;
  record.wrong_results[module_digest].run_count += run_count;
  const WrongResults total = sum_wrong_results(record);
  record.is_quarantined =
      total.task_count >= kQuarantineThreshold.task_count && total.run_count >= kQuarantineThreshold.run_count;
  propose_record(membership, site, std::move(record));
}

void dismiss_wrong_results(Membership& membership, SiteId site, const Sha256Digest& module_digest) {
  AuditRecord record = get_audit_record(membership.get_view(), site);
  if (!record.is_quarantined && record.wrong_results.erase(module_digest) > 0) {
    propose_record(membership, site, std::move(record));
  }
}

void propose_readmission(Membership& membership, SiteId site) {
  const AuditRecord record = get_audit_record(membership.get_view(), site);
  propose_record(membership, site, {record.version, record.address});
}

}  // namespace neap
