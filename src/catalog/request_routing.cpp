#include "catalog/request_routing.h"

#include <fmt/core.h>

#include "base/overloaded.h"
#include "catalog/chunk_manifest.h"
#include "memory/input_reference.h"
#include "task/body_names.h"

namespace neap {

std::optional<catalog::Failure> validate_request(const catalog::Request& request) {
  std::string error;
  const auto check_size = [&error](std::string_view subject, size_t size, size_t min_size, size_t max_size) {
    if (size < min_size || size > max_size) {
      error = fmt::format("{} has {} bytes, but must have {} to {}", subject, size, min_size, max_size);
    }
  };
  const auto check_name = [&](const std::string& name) { check_size("the name", name.size(), 1, abi::kMaxNameBytes); };
  const auto check_written_name = [&](const std::string& name) {
    check_name(name);
    error = name.starts_with(kBodyNamePrefix) ? "the name is that of a body, which cannot be written" : error;
  };
  std::visit(
      Overloaded{[&](const catalog::PutItem& put) {
                   check_written_name(put.name);
                   check_size("the value", put.value.size(), 0, abi::kMaxItemBytes);
                   check_size("the metadata", put.metadata.size(), put.metadata.empty() ? 0 : kMinManifestBytes,
                              kMaxManifestBytes);
                   if (put.metadata.size() == kMaxManifestBytes && static_cast<uint8_t>(put.metadata.back()) > 1) {
                     error = "the metadata is not a manifest";
                   }
                 },
                 [&](const catalog::PutPart& put) {
                   const auto& [value, offset, data] = put.part;
                   check_size("the part", data.size(), 1, value.byte_count - std::min(offset, value.byte_count));
                   check_size("the value", value.byte_count, 1, abi::kMaxItemBytes);
                 },
                 [&](const catalog::GetResultBlock& get) {
                   check_size("the root of the block", get.block.root.byte_count, 1, abi::kMaxItemBytes);
                 },
                 [&](const catalog::OpenUpload& upload) { check_name(upload.name); },
                 [&](const catalog::DeleteItem& deletion) { check_written_name(deletion.name); },
                 [&](const catalog::GetItem& get) { check_name(get.name); },
                 [&](const catalog::PutInput& put) {
                   check_size("the input key", put.key.size(), 0, abi::kMaxNameBytes);
                   check_size(put.key.empty() ? "the module" : "the input", put.value.size(), 0, abi::kMaxItemBytes);
                 },
                 [&](const catalog::PinBody& pin) {
                   check_size("the body", std::max<size_t>(pin.value.size(), pin.uploadable_byte_count), 0,
                              abi::kMaxItemBytes);
                   if (const auto& input = pin.archived_input;
                       input && (input->kind != ItemKind::kInput || Uid{input->high, input->low} != pin.holder)) {
                     error = "archived_input is not an input of the holder";
                   }
                 },
                 [&](const catalog::CreateProgram& create) {
                   size_t byte_count = 0;
                   for (const std::string& argument : create.spec.arguments) {
                     byte_count += argument.size() + 1;
                     error = argument.find('\0') == std::string::npos ? error : "an argument contains a NUL";
                   }
                   if (create.is_verified && create.spec.is_durable) {
                     error =
                         "a verified program cannot be durable, because each of its runs would write the named items";
                   }
                   check_size("the argument list", byte_count, 0, catalog::kMaxArgumentBytes);
                   check_size("the program name", create.spec.name.size(), 0, abi::kMaxNameBytes);
                 },
                 [&](const catalog::StartProgram& start) {
                   if (start.declared_round_counts.size() > catalog::kMaxDeclaredPartCount) {
                     error = fmt::format("round_counts has {} elements, but the limit is {}",
                                         start.declared_round_counts.size(), catalog::kMaxDeclaredPartCount);
                   }
                 },
                 [&](const catalog::ReportFailure& report) {
                   check_size("the program name", report.program_name.size(), 0, abi::kMaxNameBytes);
                 },
                 [](const auto& /*other*/) {}},
      request);
  if (const ShardId shard = get_request_shard(request); shard == kNoShard || shard > kCatalogShardCount) {
    error = fmt::format("shard {} is not a catalog shard", shard);
  }
  if (error.empty()) {
    return std::nullopt;
  }
  return catalog::Failure{catalog::Failure::Code::kInvalidRequest, error};
}

std::optional<ProgramUid> get_request_program(const catalog::Request& request) {
  return std::visit(
      [](const auto& content) -> std::optional<ProgramUid> {
        if constexpr (requires { content.program; }) {
          return content.program;
        } else {
          return std::nullopt;
        }
      },
      request);
}

ShardId get_request_shard(const catalog::Request& request) {
  return std::visit(
      [](const auto& content) {
        if constexpr (requires { content.key; }) {
          return make_input_item_id(content.program, content.key).directory_shard;
        } else if constexpr (std::is_same_v<decltype(content), const catalog::GetModule&>) {
          return make_input_item_id(content.program, "").directory_shard;
        } else if constexpr (requires { content.digest; }) {
          return make_body_item_id(content.digest).directory_shard;
        } else if constexpr (requires { content.name; }) {
          return make_named_item_id(content.name).directory_shard;
        } else if constexpr (requires { content.program; }) {
          return get_catalog_shard(content.program);
        } else {
          return content.catalog_shard;
        }
      },
      request);
}

}  // namespace neap
