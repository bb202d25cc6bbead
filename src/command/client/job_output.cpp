#include "command/client/job_output.h"

#include <fmt/format.h>

namespace neap::command {

void read_job_output(Client& client, std::string_view program_id, JobOutputHandler& handler) {
  constexpr size_t kFingerprintLength = 64;
  const ClientError format_error(ClientError::Code::kInvalid,
                                 fmt::format("program {} does not run commands", program_id));
  bool has_fingerprint = false;
  client.read_output(program_id, [&](std::string_view key, std::string_view value) {
    if (!std::exchange(has_fingerprint, true)) {
      if (!key.empty() || value.size() != kFingerprintLength) {
        throw ClientError(format_error);
      }
      return handler.handle_fingerprint(value);
    }
    const uint64_t index = std::stoull(std::string(key));
    key.ends_with("/end") ? handler.handle_end(index, decode_value<RunEnd>(value)) : handler.handle_part(index, value);
  });
  if (!has_fingerprint) {
    throw ClientError(format_error);
  }
}

}  // namespace neap::command
