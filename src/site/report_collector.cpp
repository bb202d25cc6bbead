#include "site/report_collector.h"

#include "base/codec.h"
#include "base/overloaded.h"
#include "site/site_messages.h"

namespace neap {
namespace {

using namespace status_protocol;

void send_status_message(Messenger& messenger, SiteId receiver, const StatusMessage& message) {
  messenger.send_message(receiver, Service::kStatus, Priority::kControl, encode(message));
}

}  // namespace

ReportCollector::ReportCollector(EventLoop& loop, Messenger& messenger, ReportSource get_local_report)
    : loop_(loop), messenger_(messenger), get_local_report_(std::move(get_local_report)) {
  messenger.set_message_handler(Service::kStatus, std::bind_front(&ReportCollector::handle_message, this));
}

void ReportCollector::collect_reports(const std::vector<SiteId>& other_sites, Duration timeout,
                                      ResultHandler on_result) {
  // Random, so that a response to an earlier process of this site matches nothing.
  const uint64_t id = loop_.generate_random();
  Collection& collection = collections_.try_emplace(id, loop_).first->second;
  collection.on_result = std::move(on_result);
  collection.timer.start(other_sites.empty() ? Duration::zero() : timeout, [this, id] { finish_collection(id); });
  if (other_sites.size() > kFanOut) {
    collection.retry_timer.start(timeout * 2 / 3, [this, id, timeout] { query_missing_descendants(id, timeout / 3); });
  }
  query_sites(id, other_sites, timeout);
}

void ReportCollector::query_sites(uint64_t id, const std::vector<SiteId>& sites, Duration timeout) {
  for (size_t child_index = 0; child_index < std::min(kFanOut, sites.size()); ++child_index) {
    Query query{.collection_id = id, .timeout_ns = timeout.count() / 2};
    for (size_t index = child_index + kFanOut; index < sites.size(); index += kFanOut) {
      query.descendants.push_back(sites[index]);
    }
    collections_.at(id).awaited_children[sites[child_index]] = query.descendants;
    send_status_message(messenger_, sites[child_index], std::move(query));
  }
}

void ReportCollector::query_missing_descendants(uint64_t id, Duration timeout) {
  std::vector<SiteId> sites;
  for (const auto& [child, descendants] : collections_.at(id).awaited_children) {
    sites.insert(sites.end(), descendants.begin(), descendants.end());
  }
  query_sites(id, sites, timeout);
}

void ReportCollector::handle_message(const ProcessId& sender, const Message& message) {
  const auto handle_query = [&](const Query& query) {
    collect_reports(query.descendants, Duration(query.timeout_ns),
                    [this, parent = sender.site, id = query.collection_id](SiteReports reports) {
                      send_status_message(messenger_, parent, Response{id, std::move(reports)});
                    });
  };
  const auto handle_response = [&](Response&& response) {
    const auto entry = collections_.find(response.collection_id);
    if (entry == collections_.end()) {
      return;
    }
    entry->second.reports.merge(response.reports);
    entry->second.awaited_children.erase(sender.site);
    if (entry->second.awaited_children.empty()) {
      finish_collection(response.collection_id);
    }
  };
  std::visit(Overloaded{handle_query, handle_response}, decode<StatusMessage>(message));
}

void ReportCollector::finish_collection(uint64_t id) {
  const auto node = collections_.extract(id);
  Collection& collection = node.mapped();
  const SiteReport local_report = get_local_report_();
  collection.reports[local_report.process.site] = local_report;
  collection.on_result(std::move(collection.reports));
}

}  // namespace neap
