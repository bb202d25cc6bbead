add_library(fault_runner OBJECT main.cpp process_pool.cpp)
target_link_libraries(fault_runner PUBLIC neap_faults neap_warnings PRIVATE CLI11::CLI11 nlohmann_json::nlohmann_json)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)

add_executable(simulate_faults)
target_link_libraries(simulate_faults PRIVATE fault_runner)

foreach(first_seed RANGE 0 2000 250)
  add_test(NAME FaultSimulation.SeedsFrom${first_seed} COMMAND simulate_faults --first-seed ${first_seed} --seed-count 250)
endforeach()
