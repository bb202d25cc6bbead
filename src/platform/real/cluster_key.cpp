#include "platform/real/cluster_key.h"

#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/rand.h>
#include <sys/stat.h>

#include "base/assert.h"
#include "platform/real/file_system.h"

namespace neap {
namespace {

constexpr size_t kMaxKeyFileBytes = 256;

}  // namespace

ClusterKey generate_cluster_key() {
  ClusterKey key;
  const int status = RAND_priv_bytes(key.bytes.data(), static_cast<int>(key.bytes.size()));
  NEAP_ASSERT(status == 1);
  return key;
}

ClusterKey create_key_file(const std::filesystem::path& path) {
  const FileDescriptor file(path, O_WRONLY | O_CREAT | O_EXCL);
  if (!file.is_open()) {
    throw fmt::system_error(errno, "cannot create key file {}", path.string());
  }
  const ClusterKey key = generate_cluster_key();
  const std::string text = fmt::format("{:02x}\n", fmt::join(key.bytes, ""));
  if (::write(file.get_number(), text.data(), text.size()) != std::ssize(text) || ::fsync(file.get_number()) != 0 ||
      !sync_directory_entry(path)) {
    const int error_number = errno;
    ::unlink(path.c_str());
    throw fmt::system_error(error_number, "cannot write key file {}", path.string());
  }
  return key;
}

ClusterKey load_key_file(const std::filesystem::path& path) {
  std::string text(kMaxKeyFileBytes, ' ');
  const FileDescriptor file(path, O_RDONLY);
  ssize_t read_count = file.is_open() ? 1 : -1;
  for (size_t offset = 0; read_count > 0; offset += read_count) {  // A pipe may return the key in parts.
    read_count = TEMP_FAILURE_RETRY(::read(file.get_number(), text.data() + offset, text.size() - offset));
  }
  if (read_count < 0) {
    throw fmt::system_error(errno, "cannot read key file {}", path.string());
  }
  text.erase(text.find_last_not_of(" \t\r\n") + 1);
  ClusterKey key;
  size_t byte_count = 0;
  if (text.size() != 2 * key.bytes.size() ||
      OPENSSL_hexstr2buf_ex(key.bytes.data(), key.bytes.size(), &byte_count, text.c_str(), '\0') != 1 ||
      byte_count != key.bytes.size()) {
    throw std::runtime_error(
        fmt::format("key file {} is malformed: expected {} hexadecimal digits", path.string(), 2 * key.bytes.size()));
  }
  return key;
}

void check_key_file_permissions(const std::filesystem::path& path) {
  constexpr unsigned kGroupAndOtherAccess = 0066;
  struct stat status = {};
  if (::stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) {
    return;
  }
  if (status.st_uid != ::geteuid() && status.st_uid != 0) {
    throw std::runtime_error(fmt::format(
        "key file {} belongs to uid {}, who can read or replace the key: run the site as that user, or run `chown {}` "
        "on the file",
        path.string(), status.st_uid, ::geteuid()));
  }
  if (const unsigned mode = status.st_mode & ALLPERMS; (mode & kGroupAndOtherAccess) != 0) {
    throw std::runtime_error(
        fmt::format("key file {} has mode {:04o}, so other users can read or replace the key: run `chmod 600` on it",
                    path.string(), mode));
  }
}

}  // namespace neap
