// The site's part of module_loader.h, which a worker does not link.
#include "worker/inspection/module_inspection.h"
#include "worker/module_loader.h"

namespace neap {

void check_module_code(const Sha256Digest& digest, const Buffer& code) {
  if (compute_sha256(code.as_span()) != digest) {
    throw ModuleError("its code does not match its SHA-256 digest");
  }
  if (const auto error = inspect_module(code.as_span())) {
    throw ModuleError(*error);
  }
}

FileDescriptor create_module_file(const Buffer& code) {
  FileDescriptor file = create_memory_file("neap-module", code.size());
  for (auto bytes = code.as_span(); !bytes.empty();) {
    bytes = bytes.subspan(check_system_call(::write(file.get_number(), bytes.data(), bytes.size()), "write"));
  }
  check_system_call(::fcntl(file.get_number(), F_ADD_SEALS, F_SEAL_WRITE), "fcntl");
  return file;
}

}  // namespace neap
