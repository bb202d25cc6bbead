#include "mock_host.h"

#include <dlfcn.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>

#include "neap/real_sum.h"

struct neap::abi::Task {
  test::MockHost& host;
  std::vector<size_t> ready_frames;
  std::map<std::tuple<ItemId, uint32_t, uint64_t>, size_t> keyed_frames;
  std::map<ItemId, std::vector<char>> items;
  uint64_t item_count = 0;
  std::optional<std::string> error;
};

namespace neap::test {
namespace {

using abi::AccessMode;
using abi::Bytes;
using abi::ItemId;
using abi::Task;

std::string copy_bytes(Bytes bytes) {
  return std::string(std::string_view(static_cast<const char*>(bytes.data), bytes.size));
}

size_t add_frame(Task* task, const abi::FrameSpec& spec) {
  auto& frames = task->host.frames;
  if (spec.slot_count == 0) {
    task->ready_frames.push_back(frames.size());
  }
  frames.push_back({spec.microthread, copy_bytes(spec.arguments), {spec.accesses, spec.accesses + spec.access_count}});
  frames.back().slots.resize(spec.slot_count);
  return frames.size() - 1;
}

bool fill_slot(Task* task, size_t frame, uint32_t index, Bytes value) {
  auto& slots = task->host.frames.at(frame).slots;
  EXPECT_FALSE(slots.at(index).has_value());
  slots.at(index) = copy_bytes(value);
  if (std::count(slots.begin(), slots.end(), std::nullopt) == 0) {
    task->ready_frames.push_back(frame);
  }
  return true;
}

template <class T, class Combine>
bool combine_elements(char* target, Bytes data, Combine combine) {
  for (size_t offset = 0; offset < data.size; offset += sizeof(T)) {
    T operand;
    std::memcpy(&operand, static_cast<const char*>(data.data) + offset, sizeof(T));
    T& element = *reinterpret_cast<T*>(target + offset);
    element = combine(element, operand);
  }
  return true;
}

bool apply_delta(Task* task, const ItemId* item, AccessMode mode, size_t offset, Bytes data) {
  auto& body = task->items.at(*item);
  EXPECT_GT(data.size, 0U);
  EXPECT_LE(offset + data.size, body.size());
  char* target = body.data() + offset;
  switch (mode) {
    case AccessMode::kWriteRange:
      return combine_elements<char>(target, data, [](char, char operand) { return operand; });
    case AccessMode::kAdd32:
      return combine_elements<uint32_t>(target, data, std::plus());
    case AccessMode::kAdd64:
      return combine_elements<uint64_t>(target, data, std::plus());
    case AccessMode::kAdd256:
      return combine_elements<RealSum>(target, data, [](RealSum sum, RealSum term) { return sum += term; });
    case AccessMode::kMinInt32:
      return combine_elements<int32_t>(target, data, std::ranges::min);
    case AccessMode::kMaxInt32:
      return combine_elements<int32_t>(target, data, std::ranges::max);
    case AccessMode::kMinInt64:
      return combine_elements<int64_t>(target, data, std::ranges::min);
    case AccessMode::kMaxInt64:
      return combine_elements<int64_t>(target, data, std::ranges::max);
    case AccessMode::kMinFloat32:
      return combine_elements<float>(target, data, std::ranges::min);
    case AccessMode::kMaxFloat32:
      return combine_elements<float>(target, data, std::ranges::max);
    case AccessMode::kMinFloat64:
      return combine_elements<double>(target, data, std::ranges::min);
    case AccessMode::kMaxFloat64:
      return combine_elements<double>(target, data, std::ranges::max);
    default:
      throw std::invalid_argument("the mode of apply_delta is not a delta");
  }
}

constexpr abi::Host kHost = {
    .access_item =
        [](Task* task, const abi::Access* access, abi::ItemView* view) {
          const auto item = task->items.find(access->item);
          *view = item == task->items.end() ? abi::ItemView()
                                            : abi::ItemView{item->second.data(), item->second.size(), true};
          return true;
        },
    .create_item =
        [](Task* task, abi::ItemKind kind, ItemId* item) {
          *item = {.low = ++task->item_count, .kind = kind};
          return true;
        },
    .replace_item =
        [](Task* task, const ItemId* item, size_t size, abi::ItemView* view) {
          auto& body = task->items[*item];
          body.assign(size, 0);
          *view = {body.data(), size, true};
          return true;
        },
    .apply_delta = apply_delta,
    .seal_item =
        [](Task* task, const ItemId* item) {
          task->host.sealed_items.push_back(*item);
          return true;
        },
    .free_item = [](Task* task, const ItemId* item) { return task->items.erase(*item) == 1; },
    .resolve_item =
        [](Task* task, abi::ItemKind kind, Bytes name, ItemId* item) {
          *item = {.low = ++task->item_count, .kind = kind};
          const auto& external_items = task->host.external_items;
          if (const auto entry = external_items.find({kind, copy_bytes(name)}); entry != external_items.end()) {
            task->items[*item].assign(entry->second.begin(), entry->second.end());
          }
          return true;
        },
    .create_frame =
        [](Task* task, const abi::FrameSpec* spec, abi::SlotId* first_slot) {
          *first_slot = {.frame_low = add_frame(task, *spec)};
          return true;
        },
    .create_update =
        [](Task* task, const abi::FrameSpec* spec) {
          task->host.frames.at(add_frame(task, *spec)).is_update = true;
          return true;
        },
    .send_token = [](Task* task, const abi::SlotId* slot,
                     Bytes value) { return fill_slot(task, slot->frame_low, slot->index, value); },
    .send_keyed_token =
        [](Task* task, const ItemId* anchor, uint64_t key, const abi::FrameSpec* spec, uint32_t index, Bytes value) {
          const auto [entry, is_new] = task->keyed_frames.try_emplace({*anchor, spec->microthread, key});
          if (is_new) {
            entry->second = add_frame(task, *spec);
          }
          EXPECT_EQ(task->host.frames[entry->second].arguments, copy_bytes(spec->arguments));
          return fill_slot(task, entry->second, index, value);
        },
    .emit_output =
        [](Task* task, Bytes key, Bytes value) {
          task->host.outputs.emplace(copy_bytes(key), copy_bytes(value));
          return !task->host.rejects_output;
        },
    .add_progress =
        [](Task* task, uint64_t completed_units, uint64_t total_units) {
          task->host.completed_units += completed_units;
          task->host.total_units += total_units;
          return true;
        },
    .fail_task = [](Task* task, Bytes message) { task->error = copy_bytes(message); },
};

void run_frame(const abi::Module& module, Task& task, const MockFrame& frame) {
  std::vector<std::vector<char>> storage;
  const auto misalign_bytes = [&](const std::string& bytes) {
    auto& copy = storage.emplace_back(task.host.misalignment_bytes);
    copy.insert(copy.end(), bytes.begin(), bytes.end());
    return Bytes{copy.data() + task.host.misalignment_bytes, bytes.size()};
  };
  std::vector<Bytes> tokens(frame.slots.size());
  std::ranges::transform(frame.slots, tokens.begin(), [&](const auto& slot) { return misalign_bytes(*slot); });
  const abi::Invocation invocation{&kHost, &task, misalign_bytes(frame.arguments), tokens.data(),
                                   static_cast<uint32_t>(tokens.size())};
  module.run_microthread(frame.microthread, &invocation);
}

}  // namespace

uint32_t get_cpu_level() { return __builtin_cpu_supports("avx512vl") ? 4 : __builtin_cpu_supports("avx2") ? 3 : 1; }

std::string get_module_path(const std::string& name) {
  const char* directory = std::getenv("NEAP_TEST_MODULE_DIRECTORY");
  return std::string(directory != nullptr ? directory : NEAP_MODULE_DIRECTORY) + "/" + name + ".so";
}

const abi::Module& load_module(const std::string& name, uint32_t cpu_level) {
  void* library = dlopen(get_module_path(name).c_str(), RTLD_NOW);
  if (library == nullptr) {
    throw std::runtime_error(dlerror());
  }
  return *reinterpret_cast<abi::GetModuleFunction>(dlsym(library, abi::kModuleSymbol))(cpu_level);
}

std::string MockHost::run_program(const abi::Module& module, const std::vector<std::string>& arguments) {
  std::string joined_arguments;
  for (const std::string& argument : arguments) {
    joined_arguments += argument + '\0';
  }
  Task task{*this};
  add_frame(&task,
            {.microthread = abi::kEntryMicrothread, .arguments = {joined_arguments.data(), joined_arguments.size()}});
  size_t task_count = 0;
  for (; !task.ready_frames.empty(); ++task_count) {
    const MockFrame frame = frames[task.ready_frames.back()];
    task.ready_frames.pop_back();
    run_frame(module, task, frame);
    if (task.error) {
      return "error in " + std::string(module.microthread_names[frame.microthread]) + ": " + *task.error;
    }
  }
  EXPECT_EQ(task_count, frames.size()) << "some frames never fired";
  std::string output;
  for (const auto& [key, value] : outputs) {
    output += value;
  }
  return output;
}

}  // namespace neap::test
