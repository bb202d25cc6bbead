#!/usr/bin/env bash
# Takes a fresh Debian 12 machine to a demo, a build, a test run or a release archive.
set -euo pipefail
cd "$(dirname "$(readlink -f "$0")")"

# Debian's interpreter has the packaged modules; another python3 may come first in PATH.
readonly python=/usr/bin/python3

print_usage() {
  cat <<'END'
Usage: ./run.sh [COMMAND]
  (none)   build, then run the demo forecast on a local cluster while sites join, leave and crash
  build    install missing Debian packages, and build build/bin/neap and build/bin/neap-flood
  test     run the linters and all tests, and repeat some tests with sanitizers
  lint     run only the linters
  package  build a relocatable archive, a Debian package and a Python wheel in build/package
END
}

# Installs those of the packages on stdin, one a line, that are missing.
install_packages() {
  local package missing=() as_root=()
  while read -r package; do
    if [[ -n $package && $package != \#* && $(dpkg-query -Wf '${db:Status-Status}' "$package" 2>&1) != installed* ]]; then
      missing+=("$package")
    fi
  done
  ((${#missing[@]} > 0)) || return 0
  ((EUID == 0)) || as_root=(sudo)
  echo "Installing ${missing[*]}"
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "${missing[@]}"
} >&2

build_targets() {
  if [[ ! -f build/build.ninja ]]; then
    cmake -B build -G Ninja -DCMAKE_CXX_COMPILER_LAUNCHER=ccache -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold
  fi
  cmake --build build --parallel "${CMAKE_BUILD_PARALLEL_LEVEL:-$(nproc)}" --target "$@"
} >&2

build_programs() {
  sed '/^# Tests and packaging/q' packaging/debian-packages.txt | install_packages
  build_targets neap neap-flood neap_python examples/all
}

build_all() {
  install_packages <packaging/debian-packages.txt
  build_targets all
}

build_sanitizers_and_lint() {
  scripts/run_sanitizers.sh address --build-only >/dev/null
  scripts/run_sanitizers.sh thread --build-only >/dev/null
  "$python" scripts/lint.py
}

# A test of an open bug is expected to fail, and so counts as passed. Its name contains KnownBug.
print_known_bug_counts() {
  local cpp_count python_count
  cpp_count=$(ctest --test-dir build -N -R KnownBug | sed -n 's/^Total Tests: //p')
  python_count=$("$python" -m pytest --collect-only -q -k KnownBug | grep -c '::' || true)
  echo "Expected failures (see docs/known-issues.md): $cpp_count C++ and $python_count Python tests"
}

run_test_suites() {
  local sanitizer_job_count=$1
  ctest --test-dir build --parallel "$(nproc)" --timeout 1200 --no-tests=error --output-on-failure --progress
  # Each test runs several sites with their workers.
  "$python" -m pytest -ra --numprocesses "$((($(nproc) + 3) / 4))"
  printf '%s\n' address thread | xargs -n 1 -P "$sanitizer_job_count" scripts/run_sanitizers.sh
  print_known_bug_counts
}

run_tests() {
  if (($(nproc) < 16)); then
    run_test_suites 1
    "$python" scripts/lint.py
    return
  fi
  # The tests leave most cores of a large machine unused. A job above idle priority would starve their workers.
  set -m # The job gets its own process group.
  (chrt --idle --pid 0 "$BASHPID" && build_sanitizers_and_lint) </dev/null &>build/lint.log &
  set +m
  trap 'kill -- "-$!" 2>/dev/null || true' EXIT
  run_test_suites 2
  local exit_code=0
  wait "$!" || exit_code=$?
  trap - EXIT
  cat build/lint.log
  return "$exit_code"
}

case ${1:-demo} in
  demo)
    build_programs
    "$python" scripts/demo.py --bin-dir build/bin --scenario examples/flood/demo.toml --output-dir build/demo
    ;;
  build)
    build_programs
    ;;
  lint)
    build_all
    "$python" scripts/lint.py
    ;;
  test)
    build_all
    run_tests
    ;;
  package)
    build_all
    "$python" packaging/build_archive.py --build-dir build --output-dir build/package
    "$python" packaging/build_deb.py --build-dir build --output-dir build/package
    "$python" packaging/build_wheel.py --build-dir build --output-dir build/package
    ;;
  help | --help | -h)
    print_usage
    ;;
  *)
    print_usage >&2
    exit 2
    ;;
esac
