foreach(name IN ITEMS global_state hidden_inputs library_state padded_elements parallel_loops worker_reuse)
  neap_add_module(${name} SOURCES ${name}.cpp OPTIONS -Wall -Wextra -Wshadow)
endforeach()
