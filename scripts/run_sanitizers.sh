#!/usr/bin/env bash
# Usage: run_sanitizers.sh address|thread [--build-only]
# Builds a part of Neap in build/address (with ASan and UBSan) or build/thread (with TSan), and runs its tests.
# The normal build must be complete.
set -euo pipefail
shopt -s nullglob
cd "$(dirname "$(readlink -f "$0")")/.."

readonly variant=${1:-}
readonly build_directory=$PWD/build/$variant
readonly report_directory=$build_directory/reports
readonly job_count=${CMAKE_BUILD_PARALLEL_LEVEL:-$(nproc)}
readonly cluster_tests=(
  test_churn.py::test_sites_leave_under_load
  test_churn.py::test_sites_are_killed_one_after_another_under_load
  test_concurrent_clients.py
  test_parallel_loops.py::test_faulty_loop_fails_the_program_with_the_cause
  test_parallel_loops.py::test_idle_core_joins_a_task_and_its_change_of_a_variable_is_undone
  test_parallel_loops.py::test_released_elements_get_valid_checksums
  test_programs.py::test_detached_program_life_cycle
  test_programs.py::test_example_output_equals_local
  test_programs.py::test_faulty_modules_fail_only_their_own_programs
)

case $variant in
  address)
    sanitizers=address,undefined
    unit_tests=(base_test cli_test client_test membership_test memory_test operations_test platform_test
      replication_test worker_test)
    programs=(neap simulate_faults)
    ;;
  thread)
    sanitizers=thread
    unit_tests=(client_test platform_test thread_team_test)
    programs=(neap)
    export GTEST_FILTER='-Simulated*:Tls*' # These have one thread, and are slow with TSan.
    ;;
  *)
    echo "Usage: $0 address|thread [--build-only]" >&2
    exit 2
    ;;
esac

# A report fails the run even if it comes from a process whose exit code no test reads.
check_reports() {
  local reports=("$report_directory"/*)
  if ((${#reports[@]} > 0)); then
    cat "${reports[@]}" >&2
    exit 1
  fi
}

{
  flock 9 # ./run.sh test builds ahead in the background.
  cmake -B "$build_directory" -G Ninja -DCMAKE_CXX_COMPILER_LAUNCHER=ccache -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold \
    -DNEAP_SANITIZERS="$sanitizers"
  cmake --build "$build_directory" --parallel "$job_count" --target "${programs[@]}" "${unit_tests[@]}"
} 9>"$build_directory.lock"
[[ ${2:-} != --build-only ]] || exit 0
if [[ $variant == thread ]]; then
  # The sandboxed worker does not start with TSan's runtime. thread_team_test covers its threads.
  cp build/bin/neap-worker "$build_directory/bin"
fi

rm -rf "$report_directory"
mkdir "$report_directory"
trap check_reports EXIT
readonly common_options="halt_on_error=1:exitcode=66:log_path='$report_directory/report'"
export ASAN_OPTIONS=$common_options UBSAN_OPTIONS=$common_options:print_stacktrace=1 TSAN_OPTIONS=$common_options

printf '%s\0' "${unit_tests[@]/#/$build_directory/test_bin/}" |
  xargs -0 -P "$job_count" -I{} timeout 1200 {} --gtest_brief=1
if [[ $variant == address ]]; then
  "$build_directory/test_bin/simulate_faults" --seed-count 150 --jobs "$job_count" >"$build_directory/simulation.json"
fi

# Modules are never instrumented.
cp --recursive build/modules "$build_directory"
NEAP_BUILD_DIR=$build_directory /usr/bin/python3 -m pytest -ra --numprocesses "$(((job_count + 3) / 4))" \
  "${cluster_tests[@]/#/tests/cluster/}"
