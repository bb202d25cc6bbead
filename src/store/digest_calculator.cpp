#include "store/digest_calculator.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/evp.h>

#include "base/assert.h"

namespace neap {

struct DigestCalculator::Job {
  Buffer body;
  Handler on_end;
  size_t offset = 0;
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context{EVP_MD_CTX_new(), EVP_MD_CTX_free};
};

DigestCalculator::Handle DigestCalculator::compute_digest(Buffer body, Handler on_end) {
  auto job = std::make_shared<Job>(Job{std::move(body), std::move(on_end)});
  const bool is_initialized = EVP_DigestInit_ex(job->context.get(), EVP_sha256(), nullptr) == 1;
  NEAP_ASSERT(is_initialized);
  jobs_.push_back(job);
  if (!timer_.is_pending()) {
    timer_.start({}, [this] { run_step(); });
  }
  return job;
}

void DigestCalculator::run_step() {
  while (!jobs_.empty() && jobs_.front().expired()) {
    jobs_.pop_front();
  }
  if (jobs_.empty()) {
    return;
  }
  timer_.start({}, [this] { run_step(); });
  const std::shared_ptr<Job> job = jobs_.front().lock();
  const size_t begin = job->offset;
  job->offset = std::min(begin + kStepBytes, job->body.size());
  EVP_DigestUpdate(job->context.get(), job->body.data() + begin, job->offset - begin);
  // The check follows the hash, so that it covers the bytes as they were hashed.
  const bool is_intact = job->body.is_range_intact(begin, job->offset);
  if (is_intact && job->offset < job->body.size()) {
    return;
  }
  jobs_.pop_front();
  job->body = {};
  Sha256Digest digest{};
  EVP_DigestFinal_ex(job->context.get(), digest.data(), nullptr);
  std::exchange(job->on_end, nullptr)(is_intact ? std::optional(digest) : std::nullopt);
}

std::string format_digest(const Sha256Digest& digest) { return fmt::format("{:02x}", fmt::join(digest, "")); }

std::optional<Sha256Digest> parse_digest(std::string_view text) {
  Sha256Digest digest{};
  if (text.size() != 2 * digest.size() || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return std::nullopt;
  }
  std::ranges::copy(absl::HexStringToBytes(std::string(text)), digest.begin());
  return digest;
}

}  // namespace neap
