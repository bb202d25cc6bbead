#include "driver/control_cluster.h"

#include <fmt/format.h>

#include "daemon/daemon.h"
#include "platform/real/tcp_socket.h"

namespace neap::bench {

std::vector<std::unique_ptr<ChildProcess>> start_control_cluster(const Options& options,
                                                                 const RunDirectory& directory) {
  std::vector<std::unique_ptr<ChildProcess>> sites;
  if (options.control_address.empty() || options.host_index != 0) {
    return sites;
  }
  const HostPort address = parse_address(options.control_address);
  initialize_cluster(directory.get_data_path() / "control-0", directory.get_data_path() / "unused-key");
  for (int index = 0; index < 2; ++index) {
    const std::string name = fmt::format("control-{}", index);
    const std::filesystem::path log_path = directory.get_path() / (name + ".log");
    sites.push_back(std::make_unique<ChildProcess>(
        std::vector<std::string>{get_own_installation() / "bin/neap", "site", "--workers=1",
                                 "--data-dir=" + (directory.get_data_path() / name).string(),
                                 fmt::format("--listen={}:{}", address.host, address.port + index),
                                 "--key-file=" + directory.get_key_file().string(),
                                 "--join=" + options.control_address},
        log_path, log_path));
  }
  return sites;
}

}  // namespace neap::bench
