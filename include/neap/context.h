// What a microthread can do. Its effects commit together when it returns, or not at all if it throws.
//
// A microthread is a function `Result function([Context&,] parameters...)`. A parameter is a value (neap/value.h), a
// declared access (neap/access.h, neap/delta.h) or a std::vector or std::optional of one, or, last, Tokens<T>. A
// frame's creator binds the leading parameters, and the others are its slots. If Result is not void, the first argument
// is the Slot<Result> that receives the result, or std::nullopt to discard it.
#pragma once

#include "neap/access.h"
#include "neap/delta.h"
#include "neap/detail/microthread.h"
#include "neap/output_key.h"
#include "neap/parallel.h"
#include "neap/slot.h"
#include "neap/value.h"

namespace neap {
inline namespace sdk {

class Context {
  template <auto kFunction, class... Bound>
  using Layout = internal::FrameLayout<internal::Signature<std::decay_t<decltype(kFunction)>>, Bound...>;

 public:
  explicit Context(const abi::Invocation& invocation) : host_{invocation.host, invocation.task, &state_} {}
  Context(const Context&) = delete;
  Context& operator=(const Context&) = delete;

  /// Creates a frame with every parameter bound.
  template <auto kFunction, class... Bound>
  void spawn(const Bound&... arguments) {
    submit_frame(build_ready_frame<kFunction>(arguments...));
  }

  /// Creates a continuation frame. Returns a Slot<T> for each unbound parameter T and a SlotArray<T> for Tokens<T>, in
  /// a tuple if there are several. The slot of a span is a Slot<std::vector>, and of a string_view a Slot<std::string>.
  template <auto kFunction, class... Bound>
  [[nodiscard]] auto create_frame(const Bound&... arguments) {
    static_assert(Layout<kFunction, Bound...>::kUnboundCount > 0, "neap: the frame has no slots; use spawn");
    const internal::FrameBuilder builder = build_frame<kFunction>(arguments...);
    return Layout<kFunction, Bound...>::make_slots(submit_frame(builder), builder.get_slot_count());
  }

  /// Returns the slots of the frame (anchor, kFunction, key), as create_frame does. Its first token creates the frame,
  /// and all senders must pass equal arguments. `anchor` is a private item, with which the frame lives and moves.
  template <auto kFunction, class T, class... Bound>
  [[nodiscard]] auto get_keyed_frame(const Item<T>& anchor, uint64_t key, const Bound&... arguments) {
    static_assert(Layout<kFunction, Bound...>::kUnboundCount > 0, "neap: a keyed frame needs at least one slot");
    return Layout<kFunction, Bound...>::make_slots(
        internal::KeyedFrame{anchor.get_id(), key, build_frame<kFunction>(arguments...)});
  }

  /// As spawn, but the frame runs at the owner of an item: an atomic read-modify-write that does not move the item.
  /// The function's first parameter is the item's Write<T> or CommutativeWrite<T>.
  template <auto kFunction, class... Bound>
  void update(const Bound&... arguments) {
    using Function = internal::Signature<decltype(kFunction)>;
    static_assert(
        requires { requires abi::is_write(Function::template Parameter < Function::kHasResult ? 1 : 0 > ::kMode); },
        "neap: the first parameter of an update is Write<T> or CommutativeWrite<T>");
    const internal::FrameBuilder builder = build_ready_frame<kFunction>(arguments...);
    const abi::FrameSpec spec = builder.get_spec();
    host_.call<&abi::Host::create_update>(&spec);
  }

  /// Fills a slot, which takes exactly one token. A slot of a vector takes any contiguous range of its elements.
  template <class T, class Value = T>
  void send(const Slot<T>& slot, const Value& value) {
    encode_token<T>(value, [&](abi::Bytes bytes) { host_.call<&abi::Host::send_token>(&slot.get_id(), bytes); });
  }

  template <class T, class Value = T>
  void send(const KeyedSlot<T>& slot, const Value& value) {
    const abi::FrameSpec spec = slot.frame_.builder.get_spec();
    encode_token<T>(value, [&](abi::Bytes bytes) {
      host_.call<&abi::Host::send_keyed_token>(&slot.frame_.anchor, slot.frame_.key, &spec, slot.index_, bytes);
    });
  }

  /// Creates a private item of `count` zeroed elements.
  template <class T>
  [[nodiscard]] Item<T> create_item(size_t count = 0) {
    return replace(Item<T>(create_item_id(abi::ItemKind::kSingle)), count).get_item();
  }

  /// Creates a private item that holds a copy of `values`.
  template <std::ranges::contiguous_range Values>
  [[nodiscard]] auto create_item(const Values& values) {
    const Item<std::ranges::range_value_t<Values>> item(create_item_id(abi::ItemKind::kSingle));
    assign(item, values);
    return item;
  }

  /// Creates a private collection, all of whose items are absent.
  template <class T>
  [[nodiscard]] Collection<T> create_collection() {
    return Collection<T>(create_item_id(abi::ItemKind::kElement));
  }

  /// Returns the item that clients and other programs know as `name`. It need not exist.
  template <class T = char>
  [[nodiscard]] Item<T> get_named_item(std::string_view name) {
    return resolve_item<T>(abi::ItemKind::kNamed, name);
  }

  /// Returns the read-only item that was submitted under `key`. It is absent if there is no such input.
  template <class T = char>
  [[nodiscard]] Item<T> get_input(std::string_view key) {
    return resolve_item<T>(abi::ItemKind::kInput, key);
  }

  /// Reads and decodes an input that the client encoded with encode_value. Throws if there is no such input.
  template <class T>
  [[nodiscard]] T read_input(std::string_view key) {
    const Read<std::byte> bytes = read(get_input<std::byte>(key));
    if (!bytes.exists()) {
      internal::throw_error<std::invalid_argument>("the submission has no input \"", key, "\"");
    }
    return decode_value<T>(bytes);
  }

  /// Undeclared accesses. The core runs other tasks while the item is fetched.
  template <class T>
  [[nodiscard]] Read<T> read(const Item<T>& item) {
    return {host_, item};
  }
  template <class T>
  [[nodiscard]] Read<T> read(const ItemRange<T>& range) {
    return {host_, range};
  }
  template <class T>
  [[nodiscard]] Write<T> write(const Item<T>& item) {
    return {host_, item};
  }
  template <class T>
  [[nodiscard]] CommutativeWrite<T> write_commutative(const Item<T>& item) {
    return {host_, item};
  }

  /// A write that does not see the old value: the item now exists and holds `count` zeroed elements.
  template <class T>
  Write<T> replace(const Item<T>& item, size_t count) {
    return {host_, item, count};
  }

  /// Replaces the item with a copy of `values`, which must not be a part of it.
  template <class T>
  void assign(const Item<T>& item, std::type_identity_t<std::span<const T>> values) {
    std::ranges::copy(values, replace(item, values.size()).begin());
  }

  /// Overwrites the elements of an existing item from index `offset` with one value or a contiguous range.
  template <class T, class Values = T>
  void write_range(const Item<T>& item, size_t offset, const Values& values) {
    WriteRange<T>(host_, item).apply(offset, values);
  }

  /// Combines one value or a contiguous range with the elements of an existing item from index `offset`.
  template <class Operator = Sum, class T, class Values>
  void accumulate(const Item<T>& item, size_t offset, const Values& values) {
    Accumulate<T, Operator>(host_, item).apply(offset, values);
  }

  /// Makes the item immutable, so that any site that has a copy can serve it.
  template <class T>
  void seal(const Item<T>& item) {
    host_.call<&abi::Host::seal_item>(&item.get_id());
  }

  /// Deletes the item. Private items are also deleted when the program ends.
  template <class T>
  void free(const Item<T>& item) {
    host_.call<&abi::Host::free_item>(&item.get_id());
    state_.padded_items.erase(item.get_id());
  }

  /// Outputs encode_value(value). Output is ordered by key, then by the frame's depth and id, then by call order.
  template <class T>
  void emit_value(const OutputKey& key, const T& value) {
    internal::pass_encoded<internal::Scope::kExternal>(value, [&](abi::Bytes bytes) {
      host_.call<&abi::Host::emit_output>(abi::Bytes{key.to_string().data(), key.to_string().size()}, bytes);
    });
  }

  /// Outputs strings and numbers as text. A real number has the fewest digits that identify it exactly.
  template <class... Parts>
  void emit_text(const OutputKey& key, const Parts&... parts) {
    emit_value(key, internal::concatenate_text(parts...));
  }

  /// As emit_text with the empty key, which sorts first.
  template <class... Parts>
  void print(const Parts&... parts) {
    emit_text("", parts...);
  }

  /// Adds a line of strings and numbers to the program's log, once the task commits or fails. The log is not part of
  /// the output. It keeps the first 500 bytes of each of the last 200 lines.
  template <class... Parts>
  void log(const Parts&... parts) {
    const std::string line = internal::concatenate_text(parts...);
    host_.call<&abi::Host::add_log_line>(abi::Bytes{line.data(), line.size()});
  }

  /// Adds to the program's counts of completed and total work units, which clients display.
  void add_progress(uint64_t completed_units, uint64_t total_units = 0) {
    host_.call<&abi::Host::add_progress>(completed_units, total_units);
  }

  /// In a keyed frame, estimates the fraction of its frames that the anchor has run, from 0 to 1. The sites then even
  /// out the work that remains, and finish together. It affects speed only.
  void set_anchor_progress(double fraction) { host_.call<&abi::Host::set_anchor_progress>(fraction); }

  /// Calls `run_part(index)` for each index below `part_count`, on this core and on those of the site that are idle. No
  /// part may write what another reads or writes. Of the context, parts may use only release_elements. If parts throw,
  /// the exception of the lowest one is rethrown once all have run.
  template <std::invocable<size_t> Function>
  void run_in_parallel(size_t part_count, const Function& run_part) {
    run_ranges_in_parallel(part_count, 1, [&run_part](PartRange& range) {
      do {
        run_part(range.get_part());
      } while (range.claim_next_part());
    });
  }

  /// As run_in_parallel, for consecutive parts that share work: `run_range(range)` runs the parts that it claims. The
  /// result must not depend on where ranges begin. No further core starts for fewer than `min_range_length` parts.
  template <std::invocable<PartRange&> Function>
  void run_ranges_in_parallel(size_t part_count, size_t min_range_length, const Function& run_range) {
    host_.check_outside_parallel_loop();
    if (part_count > INT32_MAX) {
      throw std::length_error(
          internal::concatenate_text("part_count ", part_count, " exceeds the limit of ", INT32_MAX));
    }
    internal::LoopBody<Function> body(run_range);
    const abi::ParallelLoop loop{static_cast<uint32_t>(part_count),
                                 static_cast<uint32_t>(std::min(min_range_length, part_count)), &body,
                                 internal::LoopBody<Function>::run_range};
    state_.is_in_parallel_loop = true;
    host_.functions->run_parallel_loop(host_.task, &loop);
    state_.is_in_parallel_loop = false;
    body.rethrow_exception();
  }

  /// Announces that the task has finished reading or writing `elements`, a part of an item. Their checksums are then
  /// computed while they are in the cache. As a pass advances, release all that is behind it: only the new chunks cost
  /// time. A later write to them can fail the program.
  template <class T, size_t kExtent>
  void release_elements(std::span<T, kExtent> elements) const {
    // The SDK zeroes padding when the task ends.
    if constexpr (!internal::may_have_padding<std::remove_const_t<T>>()) {
      host_.functions->release_bytes(host_.task, {elements.data(), elements.size_bytes()});
    }
  }

 private:
  friend const internal::TaskHost& get_task_host(const Context& context) { return context.host_; }

  template <auto kFunction, class... Bound>
  static internal::FrameBuilder build_frame(const Bound&... arguments) {
    using Frame = Layout<kFunction, Bound...>;
    return Frame::build_frame(internal::kMicrothreadIndex<kFunction, Frame::kBoundCount>, arguments...);
  }

  template <auto kFunction, class... Bound>
  static internal::FrameBuilder build_ready_frame(const Bound&... arguments) {
    static_assert(Layout<kFunction, Bound...>::kUnboundCount == 0,
                  "neap: too few arguments; spawn and update bind the result slot, if any, and every parameter");
    return build_frame<kFunction>(arguments...);
  }

  abi::SlotId submit_frame(const internal::FrameBuilder& builder) {
    const abi::FrameSpec spec = builder.get_spec();
    abi::SlotId first_slot;
    host_.call<&abi::Host::create_frame>(&spec, &first_slot);
    return first_slot;
  }

  template <class T, class Value, class Consumer>
  static void encode_token(const Value& value, const Consumer& consume) {
    if constexpr (internal::EncodableAs<Value, T>) {
      internal::pass_encoded<internal::Scope::kProgram>(internal::convert_value<T>(value), consume);
    } else {
      static_assert(internal::kAlwaysFalse<Value, T>, "neap: the value does not match the type of the slot");
    }
  }

  abi::ItemId create_item_id(abi::ItemKind kind) {
    abi::ItemId id;
    host_.call<&abi::Host::create_item>(kind, &id);
    return id;
  }

  template <class T>
  Item<T> resolve_item(abi::ItemKind kind, std::string_view name) {
    static_assert(internal::is_plain<T>(), "neap: the elements of a named item or an input have no padding or handles");
    abi::ItemId id;
    host_.call<&abi::Host::resolve_item>(kind, abi::Bytes{name.data(), name.size()}, &id);
    return Item<T>(id);
  }

  internal::TaskState state_;
  internal::TaskHost host_;
};

}  // namespace sdk
}  // namespace neap
