#include "tool/standard_streams.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>

namespace flood {
namespace {

std::FILE* result_stream = stdout;

}  // namespace

void prepare_standard_streams() {
  // Otherwise a result file would get the number of a closed stream. Writes to a read-only descriptor fail.
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) {
      open("/dev/null", O_RDONLY);
    }
  }
  std::signal(SIGPIPE, SIG_IGN);
  std::FILE* stream = fdopen(fcntl(STDOUT_FILENO, F_DUPFD_CLOEXEC, 0), "w");
  result_stream = stream != nullptr ? stream : std::fopen("/dev/null", "re");
  dup2(STDERR_FILENO, STDOUT_FILENO);
}

void print_text(std::FILE* stream, std::string_view text) {
  stream = stream == stdout ? result_stream : stream;
  std::fwrite(text.data(), 1, text.size(), stream);
  std::fflush(stream);
}

bool has_output_failed() { return std::ferror(result_stream) != 0; }

}  // namespace flood
