# Adds a complete search of <model>.pml. Further arguments are -D options that set the model's bounds.
function(add_model_test model name)
  add_test(NAME Model.${model}.${name} COMMAND ./check_model.sh ${model}.pml ${ARGN}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
endfunction()

# Adds one test for each mutation that <model>.pml defines. It passes if the search finds a violation.
# The variable <mutation>_bounds overrides the default bounds.
function(add_mutation_tests model)
  set(pattern "^#define ([a-z_]+) .MUTATION == ([0-9]+)")
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${model}.pml)
  file(STRINGS ${model}.pml definitions REGEX ${pattern})
  foreach(definition IN LISTS definitions)
    string(REGEX MATCH ${pattern} match ${definition})
    add_model_test(${model} ${CMAKE_MATCH_1} -DMUTATION=${CMAKE_MATCH_2} ${${CMAKE_MATCH_1}_bounds})
    set_tests_properties(Model.${model}.${CMAKE_MATCH_1} PROPERTIES
                         PASS_REGULAR_EXPRESSION "pan:1: (assertion violated|acceptance cycle)"
                         FAIL_REGULAR_EXPRESSION "invalid array index")
  endforeach()
endfunction()

# Raising all bounds at once gives too many states. Each mutation runs with bounds under which the model passes.
set(two_restarts -DMAX_EPOCH=2 -DMAX_RESTART_COUNT=2)
set(trusted_old_disk_bounds ${two_restarts})
set(ignored_position_epoch_bounds ${two_restarts})
add_model_test(shard_failover OneRestart)
add_model_test(shard_failover TwoRestarts ${two_restarts})
add_model_test(shard_failover TwoBatches -DMAX_BATCH_COUNT=2 -DMAX_RESTART_COUNT=0)
add_mutation_tests(shard_failover)

add_model_test(incomplete_backup OneBatch)
add_mutation_tests(incomplete_backup)

add_model_test(ownership_transfer OneFailover)
add_mutation_tests(ownership_transfer)

add_model_test(precopy ThreeTasks)
add_mutation_tests(precopy)

add_model_test(active_backup OneChange)
add_model_test(active_backup TwoChanges -DMAX_CHANGE_COUNT=2)
set(stale_confirmation_bounds -DMAX_CHANGE_COUNT=2)
add_mutation_tests(active_backup)
