#include <numeric>

#include "cases.h"

namespace {

using neap::Context;

void print_file_name(Context& context) { context.emit_text(0, "frame_cases "); }

struct Request {
  char tag;
  neap::Slot<std::string> reply;
  std::optional<std::vector<std::string>> words;
};

void answer_request(Context& context, const Request& request) {
  context.send(request.reply, request.tag + request.words.value().at(1));
}

void print_mixed_slots(Context& context, int bound, std::string_view text, std::pair<int, double> pair,
                       neap::Tokens<int> rest) {
  context.print(bound, " ", text, " ", pair.first, " ", pair.second);
  print_elements(context, rest);
}

template <int kFactor>
int multiply_value(int value) noexcept {
  return kFactor * value;
}

void fill_slots(Context& context, neap::SlotArray<int> slots) {
  for (size_t index = 0; index < slots.size(); ++index) {
    context.spawn<multiply_value<10>>(slots[index], index);
  }
}

void use_mixed_slots(Context& context) {
  auto [text, pair, rest] = context.create_frame<print_mixed_slots>(7, neap::SlotCount(3));
  context.spawn<answer_request>(Request{'x', text, std::vector<std::string>{"a", "b"}});
  context.send(pair, {1, 2.5});
  context.spawn<fill_slots>(rest);
  context.spawn<multiply_value<2>>(std::nullopt, 1);
}

void print_token_count(Context& context, neap::Tokens<neap::Done> tokens) { context.print(tokens.size()); }

void sum_spans(Context& context, char /*misaligns the next argument*/, std::span<const double> bound,
               neap::Tokens<std::span<const double>> tokens) {
  for (const auto values : {bound, tokens[0], tokens[1]}) {
    const bool is_aligned = reinterpret_cast<uintptr_t>(values.data()) % alignof(double) == 0;
    context.print(is_aligned ? "" : "misaligned ", std::accumulate(values.begin(), values.end(), 0.0), ";");
  }
}

void send_spans(Context& context) {
  const auto slots = context.create_frame<sum_spans>('x', std::vector<double>(1001, 2), neap::SlotCount(2));
  context.send(slots[0], context.read(context.create_item(std::array{1.0, 2.0})));
  context.send(slots[1], {});
}

void print_keyed_tokens(Context& context, int key, neap::Read<int> anchor, const std::string& text,
                        neap::Tokens<int> tokens) {
  context.emit_text(key, key, text, anchor[0], ":", std::accumulate(tokens.begin(), tokens.end(), 0), ";");
}

void send_keyed_token(Context& context, neap::Item<int> anchor, int key, int index) {
  const auto [text, tokens] =
      context.get_keyed_frame<print_keyed_tokens>(anchor, key, key, anchor, neap::SlotCount(key));
  context.send(tokens[index], index + 1);
  if (index == 0) {
    context.send(text, "@");
  }
}

void use_keyed_frames(Context& context) {
  const auto anchor = context.create_item(std::array{9});
  for (const int key : {1, 4}) {
    for (int index = 0; index < key; ++index) {
      context.spawn<send_keyed_token>(anchor, key, index);
    }
  }
}

}  // namespace

CaseTable get_frame_cases() {
  return {
      {"file_name", [](Context& context) { context.spawn<print_file_name>(); }},
      {"mixed_slots", use_mixed_slots},
      {"spans", send_spans},
      {"keyed_frames", use_keyed_frames},
      {"zero_slots", [](Context& context) { (void)context.create_frame<print_token_count>(neap::SlotCount(0)); }},
      {"too_many_slots",
       [](Context& context) { (void)context.create_frame<print_token_count>(neap::SlotCount(1ULL << 32)); }},
      {"slot_index",
       [](Context& context) { context.send(context.create_frame<print_token_count>(neap::SlotCount(2))[2], {}); }},
      {"default_slot", [](Context& context) { context.send(neap::Slot<int>(), 1); }},
      {"integer_overflow", [](Context& context) { context.spawn<multiply_value<2>>(std::nullopt, 1U << 31); }},
  };
}
