// Arguments: TASK_COUNT PADDING_BYTES SHOULD_FAIL. Each task logs one line, and a last task follows all others.
#include <neap/neap.h>

namespace {

neap::Done log_index(neap::Context& context, unsigned index, unsigned padding_bytes) {
  context.log("index ", index, std::string(padding_bytes, '.'));
  return {};
}

void finish_program(neap::Context& context, bool should_fail, neap::Tokens<neap::Done> /*tasks*/) {
  context.log("last\x1bline");
  if (should_fail) {
    throw std::runtime_error("requested failure");
  }
  context.print("output\n");
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto task_count = arguments.get<unsigned>(0);
  const auto slots = context.create_frame<finish_program>(arguments.get<unsigned>(2) != 0, neap::SlotCount(task_count));
  for (unsigned index = 0; index < task_count; ++index) {
    context.spawn<log_index>(slots[index], index, arguments.get<unsigned>(1));
  }
}
