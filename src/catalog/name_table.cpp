#include "catalog/name_table.h"

#include <fmt/core.h>

#include "base/codec.h"
#include "base/injected_defect.h"
#include "catalog/chunk_manifest.h"
#include "memory/record_key.h"

namespace neap {
namespace {

using catalog::Failure;

constexpr const char* kKeyPrefix = "n";
constexpr size_t kListPageSize = 4096;

}  // namespace

NameTable::NameTable(ItemSpace& items, UploadTable& uploads, PartTable& parts, PinnedBodies& bodies,
                     RecordJournal& journal, const RecordMap& records)
    : items_(items),
      uploads_(uploads),
      parts_(parts),
      bodies_(bodies),
      journal_(journal),
      write_history_(journal, records) {
  for (const auto& [key, value] : select_records(records, kKeyPrefix)) {
    names_[key.substr(1)] = decode<NameEntry>(value);
  }
}

void NameTable::Operation::handle_permission(Item* item) {
  action(*item);
  table.operations_.erase(position);
}

void NameTable::run_with_permission(const std::string& name, Permission permission, Action action) {
  items_.count_request(make_named_item_id(name), name);
  Item& item = items_.get_item(make_named_item_id(name));
  if (items_.try_permission(item, permission)) {
    action(item);
    return;
  }
  const auto operation = operations_.emplace(operations_.end(), *this, std::move(action));
  operation->position = operation;
  items_.add_waiter(item, {&*operation, permission});
}

void NameTable::put_item(const catalog::PutItem& request, Responder responder) {
  const auto apply_write = [this, request](Item& item) -> catalog::Reply {
    if (!request.parted_value) {
      return store_value(request.name, item, request.value, request.metadata);
    }
    const std::optional<Buffer> body = parts_.find_unlinked_value(*request.parted_value);
    if (!body) {
      return Failure{Failure::Code::kNotFound, fmt::format("a part of item '{}' is missing", request.name)};
    }
    catalog::Reply reply = store_value(request.name, item, body, request.metadata);
    if (std::holds_alternative<catalog::WriteReply>(reply)) {
      parts_.link_value(*request.parted_value, *body, item.id);
    }
    return reply;
  };
  write_item(request.name, request.write_id, apply_write, std::move(responder));
}

void NameTable::delete_item(const catalog::DeleteItem& request, Responder responder) {
  const auto apply_write = [this, name = request.name](Item& item) { return store_value(name, item, {}, ""); };
  write_item(request.name, request.write_id, apply_write, std::move(responder));
}

void NameTable::write_item(const std::string& name, const catalog::WriteId& write_id,
                           std::function<catalog::Reply(Item& item)> apply_write, Responder responder) {
  auto apply_once = [this, name, write_id, apply_write = std::move(apply_write),
                     responder = std::move(responder)](Item& item) mutable {
    std::optional<catalog::Reply> reply = write_history_.find_reply(name, write_id);
    if (!reply || NEAP_HAS_DEFECT("repeated_write")) {
      reply = apply_write(item);
      write_history_.add_write(name, write_id, *reply);
    }
    responder(write_history_.add_accepted_date(*std::move(reply), write_id));
  };
  run_with_permission(name, Permission::kWrite, std::move(apply_once));
}

catalog::Reply NameTable::store_value(const std::string& name, Item& item, const std::optional<Buffer>& value,
                                      const std::string& metadata) {
  const std::optional<ChunkManifest> manifest = parse_manifest(metadata);
  const bool has_expired = manifest && !uploads_.close_upload(manifest->upload_id);
  const bool stays_sealed = value && item.state.value.exists && item.state.value.is_sealed;
  if (has_expired || (stays_sealed && (manifest || *value != item.body))) {
    if (manifest) {
      uploads_.delete_chunks(manifest->upload_id);
    }
    return Failure{
        Failure::Code::kInvalidRequest,
        has_expired
            ? fmt::format("the upload of item '{}' has expired, or a recovery has interrupted it: put it again", name)
            : fmt::format("item '{}' is sealed: delete it first", name)};
  }
  const catalog::WriteReply reply{item.state.value.exists || item.state.value.is_lost};
  if (const std::optional<ChunkManifest> replaced = parse_manifest(get_metadata(name, item))) {
    uploads_.delete_chunks(replaced->upload_id);
  }
  items_.set_value(item, value, manifest.has_value());
  if (stays_sealed) {
    items_.seal_item(item);
  }
  if (!name.starts_with(kReservedNamePrefix)) {
    items_.identify_body(item);
  }
  update_entry(name, item, metadata);
  return reply;
}

catalog::Reply NameTable::open_upload(const catalog::OpenUpload& request) {
  // A late copy must not reopen the upload, whose expiry would then delete the chunks of a stored value.
  if (auto reply = write_history_.find_reply(request.name, request.write_id)) {
    return write_history_.add_accepted_date(*std::move(reply), request.write_id);
  }
  uploads_.open_upload(request.upload_id);
  write_history_.add_write(request.name, request.write_id, catalog::Done{});
  return catalog::Done{};
}

void NameTable::erase_chunks(const Uid& upload_id) {
  bodies_.release_pins(upload_id);
  const std::string prefix = make_chunk_prefix(upload_id);
  for (auto entry = names_.lower_bound(prefix); entry != names_.end() && entry->first.starts_with(prefix);) {
    const std::string name = entry++->first;
    run_with_permission(name, Permission::kWrite, [this, name](Item& item) { store_value(name, item, {}, ""); });
  }
}

std::set<Uid> NameTable::list_chunk_uploads() const {
  std::set<Uid> upload_ids = bodies_.list_holders(catalog::BodyHolderKind::kDataSet);
  for (auto entry = names_.lower_bound(make_chunk_prefix({})); entry != names_.end(); ++entry) {
    const std::optional<Uid> upload_id = parse_chunk_name(entry->first);
    if (!upload_id) {
      break;
    }
    upload_ids.insert(*upload_id);
  }
  return upload_ids;
}

void NameTable::erase_live_uploads(std::set<Uid>& upload_ids) {
  std::erase_if(upload_ids, std::bind_front(&UploadTable::is_open, &uploads_));
  for (const auto& [name, entry] : names_) {
    if (const std::optional<ChunkManifest> manifest = parse_manifest(entry.metadata)) {
      const Item* item = items_.find_item(make_named_item_id(name));
      if (item != nullptr && (!item->state.is_owned || item->state.value.version == entry.version)) {
        upload_ids.erase(manifest->upload_id);
      }
    }
  }
}

void NameTable::read_item(const catalog::GetItem& request, Responder responder) {
  run_with_permission(
      request.name, Permission::kRead, [this, request, responder = std::move(responder)](Item& item) mutable {
        if (item.state.value.exists) {
          const size_t offset = std::min(request.offset, item.body.size());
          const size_t byte_count = std::min(request.max_byte_count, item.body.size() - offset);
          responder(catalog::ItemReply{item.body.size(), item.body.get_slice(offset, byte_count),
                                       get_metadata(request.name, item), item.state.value.version});
        } else if (item.state.value.is_lost) {
          responder(
              Failure{Failure::Code::kLost,
                      fmt::format("item '{}' was lost in a recovery, if it existed: put or delete it", request.name)});
        } else {
          responder(Failure{Failure::Code::kNotFound, fmt::format("no item is named '{}'", request.name)});
        }
      });
}

catalog::ItemList NameTable::list_items(const std::string& start_after) {
  catalog::ItemList list;
  auto entry = names_.upper_bound(start_after);
  for (; entry != names_.end() && list.entries.size() < kListPageSize; ++entry) {
    const std::string& name = entry->first;
    const Item* item = items_.find_item(make_named_item_id(name));
    if (item != nullptr && !item->state.is_owned) {
      list.entries.push_back({name, true});
    } else if (item != nullptr && item->state.value.exists) {
      list.entries.push_back({name, false, item->state.value.size, get_metadata(name, *item)});
    }
  }
  list.has_more = entry != names_.end();
  return list;
}

void NameTable::register_name(const std::string& name) {
  if (NameEntry& entry = names_[name]; !std::exchange(entry.is_known_to_program, true)) {
    journal_.put_record(kKeyPrefix + name, encode(entry));
  }
}

std::string NameTable::get_metadata(const std::string& name, const Item& item) const {
  const auto entry = names_.find(name);
  return entry != names_.end() && entry->second.version == item.state.value.version ? entry->second.metadata : "";
}

void NameTable::update_entry(const std::string& name, const Item& item, const std::string& metadata) {
  NameEntry& entry = names_[name];
  if (item.state.value.exists || entry.is_known_to_program) {
    entry.version = item.state.value.version;
    entry.metadata = metadata;
    journal_.put_record(kKeyPrefix + name, encode(entry));
  } else {
    names_.erase(name);
    journal_.erase_record(kKeyPrefix + name);
  }
}

}  // namespace neap
