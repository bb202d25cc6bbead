// Reports the variant whose copy of an inline function, a template and each kind of static initializer ran.
#include <neap/neap.h>

#include <cstdio>

#if defined(__AVX512F__)
constexpr int kLevel = 4;
#elif defined(__AVX2__)
constexpr int kLevel = 3;
#else
constexpr int kLevel = 1;
#endif

[[gnu::noinline]] inline int get_inline_level() {
  const volatile int level = kLevel;
  return level;
}

template <class T>
[[gnu::noinline]] T get_static_level() {
  static const T kStaticLevel = get_inline_level();
  return kStaticLevel;
}

struct InitializerLog {
  explicit InitializerLog(const char* name) { std::fprintf(stderr, "%s%d ", name, kLevel); }
};

inline const InitializerLog kInlineLog("inline");
[[gnu::init_priority(200)]] const InitializerLog kPriorityLog("priority");

void print_levels(neap::Context& context) { context.print(kLevel, get_inline_level(), get_static_level<int>()); }

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) {
#if defined(UNEQUAL_VARIANTS) && defined(__AVX2__)
  context.spawn<get_inline_level>(std::nullopt);
#endif
  context.spawn<print_levels>();
}
