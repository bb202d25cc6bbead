#pragma once

namespace neap::cli {

/// Makes the first delivery of `signal_number` set is_interrupted(). The second one ends the process.
void catch_interrupt(int signal_number);

bool is_interrupted();

}  // namespace neap::cli
