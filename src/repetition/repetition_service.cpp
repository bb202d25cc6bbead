#include "repetition/repetition_service.h"

namespace neap {

RepetitionService::RepetitionService(Platform& platform, Membership& membership, Messenger& messenger,
                                     Executor& executor, const CatalogRequester& send_request, SampleHandler on_sample)
    : placer(platform, membership, messenger, counters),
      health(platform, membership),
      retrying_executor(executor, membership, placer, health,
                        std::bind_front(&RepetitionServer::record_run_time, &server)),
      queue(platform, membership, executor, retrying_executor, send_request),
      audit_sender(membership, placer),
      arbiter(membership, placer, queue, counters, send_request),
      server({platform, membership, messenger, executor, queue, arbiter, health, counters, send_request}),
      remote_groups(platform, membership, messenger, queue) {
  queue.set_remote_groups(remote_groups);
  messenger.set_message_handler(
      Service::kRetry, [this, on_sample = std::move(on_sample)](const ProcessId& sender, const Message& message) {
        auto envelope = decode<repetition::Envelope>(message);
        if (const auto* report = std::get_if<repetition::SampleReport>(&envelope.content)) {
          on_sample(sender.site, *report);
        } else if (auto* content = std::get_if<repetition::GroupContent>(&envelope.content)) {
          remote_groups.handle_message(sender, envelope.request_id, envelope.is_from_server, std::move(*content));
        } else if (envelope.is_from_server) {
          placer.handle_message(sender.site, std::move(envelope));
        } else {
          server.handle_message(sender, std::move(envelope));
        }
      });
}

void RepetitionService::set_source(TaskSource& source) {
  retrying_executor.set_source(source);
  retrying_executor.set_result_observer(
      [this, &source](const TaskResult& result) { remote_groups.observe_result(result, source); });
  queue.set_source(source);
  server.set_source(source);
}

}  // namespace neap
