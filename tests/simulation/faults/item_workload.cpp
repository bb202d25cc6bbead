#include "faults/item_workload.h"

#include "faults/check_failure.h"
#include "named_value.h"

namespace neap::faults {
namespace {

using namespace std::chrono_literals;
using history::Operation;

void record_reply(Operation& operation, const client_protocol::Reply& reply, bool is_parted) {
  using Code = ClientError::Code;
  const auto* error = std::get_if<client_protocol::Error>(&reply);
  const bool is_read = operation.kind == Operation::Kind::kRead;
  if (error == nullptr && is_read) {
    const auto& item = std::get<catalog::ItemReply>(std::get<catalog::Reply>(reply));
    operation.value = named_value::summarize_value(item.value.as_string_view());
  } else if (error == nullptr) {
    operation.existed = std::get<catalog::WriteReply>(std::get<catalog::Reply>(reply)).did_exist;
  } else if (error->code == Code::kOutcomeUnknown) {
    operation.outcome = Operation::Outcome::kUnknown;
  } else if (error->code == Code::kUnavailable || (is_parted && error->code == Code::kNotFound)) {
    operation.outcome = Operation::Outcome::kFailed;
  } else if (error->code != Code::kNotFound || !is_read) {
    fail_check("client_reply", fmt::format("{} got \"{}\"", format_operation(operation), error->message));
  }
}

/// Sends the value of `put` in three parts, and then `put` without it. It does so even if a part has failed.
void send_in_parts(ClientSession& session, catalog::PutItem put, const Uid& value_id, Duration timeout,
                   ClientSession::ReplyHandler on_reply) {
  constexpr size_t kPartCount = 3;
  const Buffer value = std::exchange(put.value, {});
  const PartedValue parted_value{value_id, value.size()};
  put.parted_value = parted_value;
  const auto handle_part_end = std::make_shared<Callback>(
      [&session, put, timeout, on_reply = std::move(on_reply), ended_count = size_t{0}]() mutable {
        if (++ended_count == kPartCount) {
          session.send_request(put, timeout, std::move(on_reply));
        }
      });
  for (size_t index = 0; index < kPartCount; ++index) {
    const size_t offset = value.size() * index / kPartCount;
    const ValuePart part{parted_value, offset,
                         value.get_slice(offset, value.size() * (index + 1) / kPartCount - offset)};
    session.send_request(catalog::PutPart{make_named_item_id(put.name).directory_shard, part}, timeout,
                         [handle_part_end](const client_protocol::Reply& /*reply*/) { (*handle_part_end)(); });
  }
}

}  // namespace

ItemWorkload::ItemWorkload(SimulatedCluster& cluster, HistoryRecorder& recorder, uint64_t seed, size_t client_count,
                           size_t key_count)
    : cluster_(cluster), recorder_(recorder), random_(seed), key_count_(key_count), total_key_count_(key_count) {
  Simulator& simulator = cluster.get_simulator();
  for (size_t index = 0; index < client_count; ++index) {
    const SessionOptions options{{cluster.get_host(random_.draw_index(cluster.get_site_count())).get_address()},
                                 random_.draw_chance(0.5)};
    SimulatedHost& host = simulator.add_host(fmt::format("item-client{}", index), {.is_listening = false});
    SimulatedClient& client = clients_.emplace_back(simulator, host, options, 1min);
    for (size_t count = random_.draw_count(1, 2); count > 0; --count) {
      callers_.push_back({&client, random_.draw_duration(5ms, 3s)});
    }
  }
}

void ItemWorkload::add_operations(size_t count) {
  for (Caller& caller : callers_) {
    caller.remaining_count += count;
    if (!caller.is_active) {
      run_caller(caller);
    }
  }
}

void ItemWorkload::stop_operations() {
  for (Caller& caller : callers_) {
    caller.remaining_count = 0;
  }
}

bool ItemWorkload::is_idle() const { return open_count_ == 0 && std::ranges::none_of(callers_, &Caller::is_active); }

void ItemWorkload::run_caller(Caller& caller) {
  caller.is_active = caller.remaining_count > 0;
  if (!caller.is_active) {
    return;
  }
  --caller.remaining_count;
  cluster_.get_simulator().schedule_timer(
      random_.draw_duration(caller.max_delay / 100, caller.max_delay), [this, &caller] {
        const Kind kind =
            random_.draw_chance(0.5) ? Kind::kRead : (random_.draw_chance(0.8) ? Kind::kWrite : Kind::kDelete);
        // The loss of a write to a busy key is soon masked by the next write, so some keys are written only once.
        const size_t key = kind == Kind::kWrite && random_.draw_chance(0.15)
                               ? total_key_count_++
                               : random_.draw_index(1 + random_.draw_index(key_count_));
        start_operation(*caller.client, kind, key, random_.draw_duration(20ms, 30s),
                        [this, &caller](const client_protocol::Error* /*error*/) { run_caller(caller); });
      });
}

void ItemWorkload::start_operation(SimulatedClient& client, Kind kind, size_t key, Duration timeout,
                                   EndHandler on_end) {
  Operation operation{.key = fmt::format("key{}", key),
                      .kind = kind,
                      .start = recorder_.take_timestamp(),
                      .client = client.get_host().get_address()};
  catalog::Request request = catalog::GetItem{operation.key};
  if (kind == Kind::kWrite) {
    const std::string value = named_value::make_value(fmt::format("put{}", ++write_count_), random_.draw_bits());
    operation.value = named_value::summarize_value(value);
    request = catalog::PutItem{.name = operation.key, .value = Buffer::copy_from(value)};
  } else if (kind == Kind::kDelete) {
    request = catalog::DeleteItem{operation.key};
  }
  ++open_count_;
  const auto* put = std::get_if<catalog::PutItem>(&request);
  const bool is_parted = put != nullptr && write_count_ % 2 == 0;
  auto on_reply = [this, operation, is_parted,
                   on_end = std::move(on_end)](const client_protocol::Reply& reply) mutable {
    --open_count_;
    operation.end = recorder_.take_timestamp();
    record_reply(operation, reply, is_parted);
    recorder_.add_operation(operation);
    on_end(operation.outcome == Operation::Outcome::kOk ? nullptr : &std::get<client_protocol::Error>(reply));
  };
  if (is_parted) {
    send_in_parts(client.get_session(), *put, {0, write_count_}, timeout, std::move(on_reply));
  } else {
    client.get_session().send_request(std::move(request), timeout, std::move(on_reply));
  }
}

void ItemWorkload::start_final_operations(Duration timeout) {
  SimulatedClient& client = cluster_.add_client();
  for (size_t key = 0; key < total_key_count_; ++key) {
    start_final_operation(client, Kind::kRead, key, timeout);
  }
}

void ItemWorkload::start_final_operation(SimulatedClient& client, Kind kind, size_t key, Duration timeout) {
  start_operation(client, kind, key, timeout, [=, this, &client](const client_protocol::Error* error) {
    if (error != nullptr) {
      final_error_ = error->message;
    } else if (kind == Kind::kRead) {
      start_final_operation(client, Kind::kDelete, key, timeout);
    }
  });
}

}  // namespace neap::faults
