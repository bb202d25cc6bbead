#include "cli/run_command.h"

/// The options of jemalloc. The memory cap needs freed pages to return to the system sooner than by default.
const char* malloc_conf = "narenas:1,background_thread:true,dirty_decay_ms:500,thp:never";

int main(int argc, char** argv) { return static_cast<int>(neap::cli::run_command({argv + 1, argv + argc})); }
