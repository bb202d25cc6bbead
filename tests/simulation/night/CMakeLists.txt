# The simulated night. module/ is the flood program with modelled tiles, and runner/ is the command simulate_night.
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

set(flood ${PROJECT_SOURCE_DIR}/apps/flood)
set(model_sources boundary cost_profile member member_progress round_plan tiling)
list(TRANSFORM model_sources REPLACE ".+" ${flood}/model/\\0.cpp)
set(NEAP_MODULE_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/modules)
neap_add_module(modelled_flood SOURCES module/modelled_flood.cpp ${flood}/module/coordinator.cpp ${model_sources}
                INCLUDE_DIRECTORIES ${flood})

set(driver_sources counter_series counter_totals night_scenarios program_job program_sizing schedule sequential
                   time_table time_table_text timing usage_record)
list(TRANSFORM driver_sources REPLACE ".+" ${PROJECT_SOURCE_DIR}/bench/driver/\\0.cpp)
neap_add_layer(night USES neap_simulation_support neap_cli Neap::sdk nlohmann_json::nlohmann_json absl::strings)
target_sources(neap_night PRIVATE ${driver_sources} ${flood}/model/member.cpp ${flood}/model/tiling.cpp)
target_include_directories(neap_night PUBLIC ${flood} ${PROJECT_SOURCE_DIR}/bench)
set_source_files_properties(${PROJECT_SOURCE_DIR}/bench/driver/sequential.cpp
                            PROPERTIES COMPILE_OPTIONS "-O3;-ffp-contract=off;-fno-sanitize=all")
target_compile_definitions(neap_night PRIVATE MODELLED_FLOOD_PATH="$<TARGET_FILE:modelled_flood>"
                                              BENCH_MODULE_PATH="$<TARGET_FILE:bench_module>")
add_dependencies(neap_night modelled_flood bench_module)

add_subdirectory(runner)
add_subdirectory(test)
