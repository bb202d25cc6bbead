// Runs a Fortran kernel for many parameter values. Usage: runoff [RUN_COUNT [FIRST_CAPACITY_MM]]
#include <neap/neap.h>

extern "C" void simulate_runoff(int day_count, const double* rain_mm, double capacity_mm, int reservoir_count,
                                double* runoff_mm);

constexpr int kDayCount = 3650;

void print_peak_runoff(neap::Context& context, int run, neap::Read<double> rain_mm, double capacity_mm) {
  std::vector<double> runoff_mm(kDayCount);
  simulate_runoff(kDayCount, rain_mm.data(), capacity_mm, /*reservoir_count=*/3, runoff_mm.data());
  context.emit_text(run, capacity_mm, " ", std::ranges::max(runoff_mm), "\n");
}

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  std::vector<double> rain_mm(kDayCount);
  for (int day = 0; day < kDayCount; day += 5) {
    rain_mm[day] = day % 37;
  }
  const neap::Item<double> rain_item = context.create_item(rain_mm);
  for (int run = 0; run < arguments.get(0, 100); ++run) {
    context.spawn<print_peak_runoff>(run, rain_item, arguments.get(1, 50.0) + run);
  }
}
