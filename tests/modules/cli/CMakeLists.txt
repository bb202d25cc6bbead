foreach(module IN ITEMS continuous_load scripted_actions)
  neap_add_module(${module} SOURCES ${module}.cpp OPTIONS -Wall -Wextra -Wshadow)
endforeach()
