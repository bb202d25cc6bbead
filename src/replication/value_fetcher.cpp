#include "replication/value_fetcher.h"

#include "base/codec.h"
#include "replication/loan_table.h"

namespace neap::replication {

ValueReply answer_value_request(const LoanTable& loans, ShardId shard, const ReplicaStore* store,
                                const ValueRequest& request) {
  ValueReply reply{request.request_id};
  size_t reply_bytes = 0;
  for (const auto& [key, version] : request.records) {
    const Buffer* body =
        request.loans.empty() ? nullptr : loans.find_body(shard, request.loans.at(reply.changes.size()));
    const Message lent_value = body != nullptr ? encode(*body) : Message();
    const Message* stored_value = store != nullptr ? store->find_value(key, version) : nullptr;
    const Message* value = body != nullptr ? &lent_value : stored_value;
    reply.lacks_value = value == nullptr || (reply_bytes < kReplyBytes && !value->is_intact());
    if (reply.lacks_value || reply_bytes >= kReplyBytes) {
      break;
    }
    reply.changes.push_back({{Mutation::Kind::kPut, key, *value}, version});
    reply_bytes += value->get_byte_count();
  }
  return reply;
}

ValueFetcher::ValueFetcher(ShardContext& context, ReplicaStore& store)
    : context_(context),
      store_(store),
      probe_timer_(context.get_platform().loop, [this] { send_request({request_id_}); }) {
  probe_timer_.start();
  request_values();
}

void ValueFetcher::request_values() {
  request_id_ = context_.allocate_stream_id();
  ValueRequest request{request_id_};
  const VersionedRecords& records = store_.get_records();
  for (auto entry = records.lower_bound(first_key_);
       entry != records.end() && request.records.size() < kMaxRequestedCount; ++entry) {
    if (entry->second.is_missing && store_.find_loan(entry->first) == nullptr) {
      request.records.emplace_back(entry->first, entry->second.version);
    }
  }
  first_key_ = request.records.at(0).first;
  send_request(std::move(request));
  context_.get_platform().reach_fault_point("replication.values_requested");
}

void ValueFetcher::send_request(ValueRequest request) const {
  context_.send_payload(context_.get_config().predecessor, context_.get_id(), Priority::kBulk, std::move(request));
}

void ValueFetcher::handle_reply(const ValueReply& reply) {
  if (reply.request_id != request_id_) {
    return;
  }
  if (reply.lacks_value) {
    probe_timer_.stop();
    context_.propose_abandonment(context_.get_config().backup);
    return;
  }
  std::vector<Change> changes = reply.changes;
  std::erase_if(changes, [this](const Change& change) {
    const auto entry = store_.get_records().find(change.mutation.key);
    return entry == store_.get_records().end() || !entry->second.is_missing || entry->second.version != change.version;
  });
  store_.apply_batch(std::move(changes), store_.get_position().value_or(LogPosition{}));
  probe_timer_.record_progress();
  if (store_.has_missing_values()) {
    request_values();
  } else {
    context_.get_platform().reach_fault_point("replication.values_fetched");
  }
}

}  // namespace neap::replication
