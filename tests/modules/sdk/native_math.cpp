// Succeeds if the executable contains exp, instead of importing it from libm.
#include <dlfcn.h>

#include <cmath>

int main() {
  static const int kLocalObject = 0;
  Dl_info function{};
  Dl_info executable{};
  dladdr(reinterpret_cast<void*>(static_cast<double (*)(double)>(std::exp)), &function);
  dladdr(&kLocalObject, &executable);
  return function.dli_fbase == executable.dli_fbase && std::exp(1.0) == M_E ? 0 : 1;
}
