add_library(fault_runner OBJECT main.cpp process_pool.cpp)
target_link_libraries(fault_runner PUBLIC neap_faults neap_warnings PRIVATE CLI11::CLI11 nlohmann_json::nlohmann_json)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/test_bin)

add_executable(simulate_faults)
target_link_libraries(simulate_faults PRIVATE fault_runner)

foreach(first_seed RANGE 0 2000 250)
  add_test(NAME FaultSimulation.SeedsFrom${first_seed} COMMAND simulate_faults --first-seed ${first_seed} --seed-count 250)
endforeach()
set(first_bulk_work_seed 1000000000)  # See ../seed_range.h.
add_test(NAME FaultSimulation.BulkWorkSeeds COMMAND simulate_faults --first-seed ${first_bulk_work_seed} --seed-count 250)
foreach(first_seed 2000000000 2000000250)
  add_test(NAME FaultSimulation.TransactionSeedsFrom${first_seed} COMMAND simulate_faults --first-seed ${first_seed} --seed-count 250)
endforeach()
add_test(NAME FaultSimulation.VerificationSeeds COMMAND simulate_faults --first-seed 7000000000 --seed-count 250)
set(first_falsification_seed 12000000000)
add_test(NAME FaultSimulation.FalsificationSeeds COMMAND simulate_faults --first-seed ${first_falsification_seed} --seed-count 250)
add_test(NAME FaultSimulation.DurableRestartSeeds COMMAND simulate_faults --first-seed 13000000000 --seed-count 250)
add_test(NAME FaultSimulation.BulkTransactionSeeds COMMAND simulate_faults --first-seed 20000000000 --seed-count 250)
add_test(NAME FaultSimulation.RecallSeeds COMMAND simulate_faults --first-seed 21000000000 --seed-count 250)
set_tests_properties(FaultSimulation.RecallSeeds PROPERTIES FAIL_REGULAR_EXPRESSION "scenario.recalled_tasks.:0")
add_test(NAME FaultSimulation.ParameterSeeds COMMAND simulate_faults --first-seed 22000000000 --seed-count 250)
add_test(NAME FaultSimulation.VerifiedParameterSeeds COMMAND simulate_faults --first-seed 23000000000 --seed-count 250)
set(first_contention_seed 24000000000)
add_test(NAME FaultSimulation.ContentionSeeds COMMAND simulate_faults --first-seed ${first_contention_seed} --seed-count 250)
add_test(NAME FaultSimulation.ReadShapeSeeds COMMAND simulate_faults --first-seed 26000000000 --seed-count 150)
add_test(NAME FaultSimulation.DiskWithdrawalSeeds COMMAND simulate_faults --first-seed 34000000000 --seed-count 150)
set(first_active_backup_seed 40000000000)
add_test(NAME FaultSimulation.ActiveBackupSeeds COMMAND simulate_faults --first-seed ${first_active_backup_seed} --seed-count 150)
add_test(NAME FaultSimulation.ActiveBackupParameterSeeds COMMAND simulate_faults --first-seed 41000000000 --seed-count 150)

# A seed's run changes with the code, so each bug also has a test in ../directed/regression_test.cpp.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS failed_seeds.txt)
file(READ failed_seeds.txt failed_seeds)
string(REGEX MATCHALL "[0-9]+" failed_seeds ${failed_seeds})
add_test(NAME FaultSimulation.SeedsThatOnceFailed COMMAND simulate_faults --seed ${failed_seeds})

# The linker prefers these objects to the layers' archive members of the same sources.
file(GLOB_RECURSE product_sources ${PROJECT_SOURCE_DIR}/src/*.cpp)
add_library(defective_objects OBJECT)
foreach(source IN LISTS product_sources)
  file(STRINGS ${source} switches REGEX "NEAP_HAS_DEFECT|NEAP_DEFECT_FALSIFIES")
  if(switches)
    target_sources(defective_objects PRIVATE ${source})
  endif()
endforeach()
target_compile_definitions(defective_objects PRIVATE NEAP_WITH_DEFECTS)
target_link_libraries(defective_objects PUBLIC neap_faults neap_warnings)
add_executable(simulate_defects)
target_link_libraries(simulate_defects PRIVATE defective_objects fault_runner)

# Few seeds show these defects, so directed scenarios catch them.
add_executable(directed_defects ../directed/pending_outcome_test.cpp ../directed/monitored_cluster.cpp
                                ../../audit/backup_verification_test.cpp)
target_include_directories(directed_defects PRIVATE ../../dataflow)
target_compile_definitions(directed_defects PRIVATE NEAP_MODULE_DIRECTORY="${NEAP_MODULE_OUTPUT_DIRECTORY}")
target_link_libraries(directed_defects PRIVATE defective_objects GTest::gmock GTest::gtest_main)
add_test(NAME InjectedDefect.forgotten_outcome COMMAND directed_defects --gtest_filter=*PendingOutcome*)
set_tests_properties(InjectedDefect.forgotten_outcome PROPERTIES ENVIRONMENT NEAP_INJECTED_DEFECT=forgotten_outcome
                     PASS_REGULAR_EXPRESSION "the outcome is never published")
add_test(NAME InjectedDefect.self_confirmation COMMAND directed_defects --gtest_filter=*CountsNoRepetitionOfARetry*)
set_tests_properties(InjectedDefect.self_confirmation PROPERTIES ENVIRONMENT NEAP_INJECTED_DEFECT=self_confirmation
                     PASS_REGULAR_EXPRESSION "wait_for_output")

add_executable(daemon_error_test daemon_error_test.cpp)
target_include_directories(daemon_error_test PRIVATE ../../dataflow)
target_compile_definitions(daemon_error_test PRIVATE NEAP_WITH_DEFECTS NEAP_MODULE_DIRECTORY="${NEAP_MODULE_OUTPUT_DIRECTORY}")
target_link_libraries(daemon_error_test PRIVATE defective_objects GTest::gmock GTest::gtest_main)
add_dependencies(daemon_error_test rewritten_table)
gtest_discover_tests(daemon_error_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)

# Adds a test that passes if `check` (a name, or the start of an assertion) fails in some seed while `defect` is injected.
# Further arguments are passed to simulate_defects.
function(add_defect_test defect check)
  add_test(NAME InjectedDefect.${defect}
           COMMAND simulate_defects --seed-count 4000 --max-failures 4000 --repeat-interval 0 --cpu-limit 3
                   --stop-at "failed: ${check}" ${ARGN})
  set_tests_properties(InjectedDefect.${defect} PROPERTIES ENVIRONMENT NEAP_INJECTED_DEFECT=${defect}
                       PASS_REGULAR_EXPRESSION "failed: ${check}")
endfunction()

add_defect_test(ignored_epoch store_.get_position)
add_defect_test(early_acknowledgement two_holders)
add_defect_test(unsynced_acknowledgement two_holders)
add_defect_test(ignored_candidate two_holders)
add_defect_test(released_loan two_holders)
add_defect_test(unmarked_incomplete_backup !store_.has_missing_values)
add_defect_test(trusted_old_disk client_reply)  # About one seed in 500 shows it.
add_defect_test(skipped_invalidation program_result)
add_defect_test(skipped_named_invalidation linearizability)
add_defect_test(stale_body_identity linearizability)
add_defect_test(unverified_cache_file program_result)
add_defect_test(retained_ownership one_owner)
add_defect_test(ignored_depth_rule program_result)
add_defect_test(unconfirmed_read linearizability)
add_defect_test(repeated_write linearizability)
add_defect_test(repeated_frame program_result)
add_defect_test(stale_precopy program_result)
add_defect_test(truncated_lineage is_body_derivable)
add_defect_test(mixed_attempts program_result)
add_defect_test(unaudited_failure program_result --first-seed ${first_falsification_seed})
add_defect_test(uncompared_digest program_result --first-seed 7000000000)
foreach(defect IN ITEMS erased_when_saved inherited_log_trusted uncompared_repetition unconfirmed_checkpoint unconfirmed_output)
  add_defect_test(${defect} two_executions --first-seed ${first_active_backup_seed})
endforeach()
foreach(defect IN ITEMS ignored_delta_holders lost_named_deltas repeated_referred_update)
  add_defect_test(${defect} program_result --first-seed ${first_contention_seed})
endforeach()
add_defect_test(leaked_attempt no_leak)
add_defect_test(ignored_checksums program_result)
add_defect_test(unrecorded_channel program_result)
add_defect_test(unlimited_send_queue send_queue --first-seed ${first_bulk_work_seed})
add_defect_test(ignored_busy_notice healthy_site --first-seed ${first_bulk_work_seed})

add_test(NAME InjectedDefect.SwitchesAreNotInTheProduct
         COMMAND grep --count --no-filename NEAP_INJECTED_DEFECT $<TARGET_FILE:simulate_defects> $<TARGET_FILE:neap>
                 $<TARGET_FILE:Neap::client>)
set_tests_properties(InjectedDefect.SwitchesAreNotInTheProduct PROPERTIES PASS_REGULAR_EXPRESSION "^[1-9][0-9]*\n0\n0\n")
