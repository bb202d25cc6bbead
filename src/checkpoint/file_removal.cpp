#include "checkpoint/file_removal.h"

namespace neap::checkpoint {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(250);
constexpr Duration kTimeout = std::chrono::seconds(1);

}  // namespace

FileRemoval::FileRemoval(SiteContext& context, const Uid& program, std::set<SiteId> holders, Callback on_end)
    : Transfer(context, program), holders_(std::move(holders)), on_end_(std::move(on_end)) {
  timer_.start({}, [this] { poll_holders(); });
}

void FileRemoval::poll_holders() {
  std::erase_if(holders_, [this](SiteId site) { return !get_view().is_site_live(site); });
  if (holders_.empty() || get_platform().loop.get_time() - start_time_ >= kTimeout) {
    return std::exchange(on_end_, nullptr)();
  }
  for (const SiteId site : holders_) {
    send_payload(site, RetentionReply{});
    send_payload(site, ManifestQuery{});
  }
  timer_.start(kRetryInterval, [this] { poll_holders(); });
}

void FileRemoval::handle_payload(SiteId sender, const Payload& payload) {
  if (const auto* reply = std::get_if<ManifestReply>(&payload);
      reply != nullptr && reply->number == 0 && holders_.erase(sender) > 0 && holders_.empty()) {
    timer_.start({}, [this] { poll_holders(); });
  }
}

}  // namespace neap::checkpoint
