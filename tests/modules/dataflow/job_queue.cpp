// Each consumer takes a ticket from a counter, and consumes the job of that ticket. So exactly one frame accesses each
// job, but a stale run selects another's. Prints the sum of the jobs. Arguments: method, job count, 1 for named items.
#include <neap/neap.h>

#include <array>
#include <numeric>

namespace {

using Job = neap::Item<uint64_t>;

uint64_t consume_job(neap::Context& context, Job counter, const std::vector<Job>& jobs, const std::string& method) {
  const uint64_t ticket = context.write_commutative(counter).at(0)++;
  // The tasks of odd tickets are short and have one write, so their frames move to the items that they write.
  if (ticket % 2 == 1) {
    return 0;
  }
  const Job job = jobs.at(ticket);
  if (method == "write") {
    const uint64_t value = std::exchange(context.write(job).at(0), 0);
    return value != 0 ? value : throw std::logic_error("the job at the counter is already done");
  }
  const uint64_t value = method == "commute" ? context.write_commutative(job).at(0) : context.read(job).at(0);
  method == "read_and_add" ? context.accumulate(job, 0, 1) : context.free(job);
  return value;
}

void print_sum(neap::Context& context, neap::Tokens<uint64_t> values) {
  context.print(std::reduce(values.begin(), values.end()));
}

void start_consumers(neap::Context& context, const std::string& method, bool is_named, neap::Tokens<Job> tokens) {
  const std::vector<Job> jobs(tokens.begin(), tokens.end());
  const Job counter = is_named ? context.get_named_item<uint64_t>("ticket") : context.create_item<uint64_t>(1);
  context.replace(counter, 1);
  const auto slots = context.create_frame<print_sum>(neap::SlotCount(jobs.size()));
  for (size_t index = 0; index < jobs.size(); ++index) {
    context.spawn<consume_job>(slots[index], counter, jobs, method);
  }
}

Job produce_job(neap::Context& context, uint32_t index, bool is_named) {
  const Job job =
      is_named ? context.get_named_item<uint64_t>("job" + std::to_string(index)) : context.create_item<uint64_t>(1);
  context.assign<uint64_t>(job, std::array{uint64_t{1}});
  return job;
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto job_count = arguments.get<uint32_t>(1);
  const bool is_named = arguments.get(2, 0) != 0;
  const auto slots =
      context.create_frame<start_consumers>(std::string(arguments.get(0)), is_named, neap::SlotCount(job_count));
  for (uint32_t index = 0; index < job_count; ++index) {
    context.spawn<produce_job>(slots[index], index, is_named);
  }
}
