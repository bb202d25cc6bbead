#include "worker/pool/module_cache.h"

#include <algorithm>

#include "worker/inspection/module_inspection.h"
#include "worker/module_loader.h"

namespace neap {

CachedModule::CachedModule(const Sha256Digest& digest, const Buffer& code) : digest_(digest), byte_count_(code.size()) {
  try {
    check_module_code(digest, code);
    runs_commands_ = needs_command_runner(code.as_span());
    code_ = code;
  } catch (const ModuleError& error) {
    error_ = error.what();
  }
}

const FileDescriptor& CachedModule::open_file() {
  if (!code_.empty()) {
    file_ = create_module_file(code_);
    code_ = {};
  }
  return file_;
}

void ModuleCache::add_module(const Sha256Digest& digest, const Buffer& code) {
  if (const auto module = find_module(digest); !module || !module->get_error().empty()) {
    modules_.push_front(std::make_shared<CachedModule>(digest, code));
    evict_unused_modules();
  }
}

std::shared_ptr<CachedModule> ModuleCache::find_module(const Sha256Digest& digest) {
  const auto entry = std::ranges::find(modules_, digest, &CachedModule::get_digest);
  if (entry == modules_.end()) {
    return nullptr;
  }
  std::shared_ptr<CachedModule> module = std::move(*entry);
  modules_.erase(entry);
  if (module->get_error().empty()) {
    modules_.push_front(module);
  }
  return module;
}

void ModuleCache::evict_unused_modules() {
  uint64_t unused_bytes = 0;
  size_t unused_count = 0;
  modules_.remove_if([&](const std::shared_ptr<CachedModule>& module) {
    if (module.use_count() > 1) {
      return false;
    }
    unused_bytes += module->get_byte_count();
    ++unused_count;
    return module != modules_.front() && (unused_bytes > max_unused_bytes_ || unused_count > kMaxUnusedModuleCount);
  });
}

}  // namespace neap
