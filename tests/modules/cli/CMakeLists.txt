foreach(module IN ITEMS continuous_load copy_inputs invalid_handles latent_races scripted_actions)
  neap_add_module(${module} SOURCES ${module}.cpp OPTIONS -Wall -Wextra -Wshadow)
endforeach()
