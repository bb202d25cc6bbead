// The simulation's time goes to cache and TLB misses all over the runtime. Huge pages save about 7% of it.
extern "C" {
// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables): jemalloc reads this variable.
const char* malloc_conf = "thp:always,metadata_thp:always";
}
