#include "cli/run_command.h"

int main(int argc, char** argv) { return static_cast<int>(neap::cli::run_command({argv + 1, argv + argc})); }
