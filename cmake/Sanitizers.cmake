set(NEAP_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined or thread")

if(NEAP_SANITIZERS)
  # The vptr check probes memory through a pipe, which a sandboxed worker cannot open.
  # Instrumentation makes GCC report std::optional and std::variant as maybe uninitialized.
  add_compile_options(-fsanitize=${NEAP_SANITIZERS} -fno-sanitize=vptr -fno-sanitize-recover=all
                      -O1 -g1 -fno-omit-frame-pointer -Wno-maybe-uninitialized)
  add_link_options(-fsanitize=${NEAP_SANITIZERS})
endif()
if(NEAP_SANITIZERS MATCHES thread)
  # TSan ignores Asio's fences, which can cause a false report but cannot hide a race.
  add_compile_options(-Wno-tsan)
endif()
