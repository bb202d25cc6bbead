// A site's end of a worker's rings. An input is the three shared counters that the site reads, and the ring's bytes.
#include "fuzz/random_value.h"
#include "worker/effect_checks.h"
#include "worker/ring/worker_protocol.h"

namespace neap::fuzz {
namespace {

using Counters = std::array<uint64_t, 3>;

constexpr size_t kMicrothreadCount = 2;

struct Rings {
  SharedArena arena{create_memory_file("fuzz-arena", kRingBytes), kRingBytes};
  std::vector<std::byte> worker_arena = std::vector<std::byte>(kMinArenaBufferBytes);
  std::unique_ptr<SharedRing> commands = std::make_unique<SharedRing>();
  std::unique_ptr<SharedRing> reports = std::make_unique<SharedRing>();
};

bool check_outcome(const Message& report) try {
  const auto outcome = decode<RunOutcome>(report);
  if (const auto* result = std::get_if<TaskResult>(&outcome)) {
    check_task_result(*result, kMicrothreadCount);
  } else {
    check_direct_access(std::get<AccessRequest>(outcome).access);
  }
  return true;
} catch (const TaskError&) {
  return false;
}

std::string generate_input(Random& random) {
  Rings rings;
  RingChannel worker(*rings.reports, *rings.commands, rings.arena, {});
  worker.queue_message(generate_message<ModuleLoadReport>(random));
  for (RunOutcome outcome : {RunOutcome(AccessRequest()), RunOutcome(TaskResult())}) {
    do {
      std::visit([&random](auto& content) { randomize_value(random, content); }, outcome);
    } while (!check_outcome(encode(outcome)));
    worker.queue_message(encode(outcome));
  }
  worker.flush_messages();
  const Counters counters{rings.reports->write_position};
  return std::string(reinterpret_cast<const char*>(&counters), sizeof counters)
      .append(reinterpret_cast<const char*>(rings.reports->bytes.data()), counters[0]);
}

bool run_input(std::string_view input) try {
  Rings rings;
  Counters counters{};
  input.remove_prefix(input.copy(reinterpret_cast<char*>(&counters), sizeof counters));
  input.copy(reinterpret_cast<char*>(rings.reports->bytes.data()), kRingBytes);
  rings.reports->write_position = counters[0];
  rings.commands->read_position = counters[1];
  rings.commands->received_message_count = counters[2];
  RingChannel site(*rings.commands, *rings.reports, rings.arena,
                   {.arena = rings.worker_arena, .max_message_bytes = kMaxTaskEffectBytes});
  site.queue_message({{}, {*rings.arena.allocate_buffer(kMinArenaBufferBytes)}});
  site.flush_messages();
  if (const Message* report = site.receive_message()) {
    decode<ModuleLoadReport>(*report);
  }
  while (const Message* report = site.receive_message()) {
    if (!check_outcome(*report)) {
      return false;
    }
  }
  return true;
} catch (const DecodeError&) {
  return false;
}

}  // namespace

const Target kRingTarget{"ring", generate_input, run_input, 20'000};

}  // namespace neap::fuzz
