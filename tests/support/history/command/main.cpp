// Checks a history file; see history/history.h.
#include <algorithm>
#include <fstream>
#include <iostream>

#include "history/history.h"

int main(int argument_count, char** arguments) try {
  using neap::history::Operation;
  std::ifstream input(argument_count == 2 ? arguments[1] : "");
  if (!input) {
    throw std::invalid_argument("expected one argument, the path of a readable history file");
  }
  const std::vector<Operation> operations = neap::history::read_history(input);
  const auto success_count = std::ranges::count(operations, Operation::Outcome::kOk, &Operation::outcome);
  if (success_count == 0) {
    throw std::invalid_argument("the history has no successful operation");
  }
  const std::vector<std::string> violations = neap::history::find_violations(operations);
  for (const std::string& violation : violations) {
    std::cout << violation << '\n';
  }
  std::cout << operations.size() << " operations, " << success_count << " successful, " << violations.size()
            << " keys not linearizable\n";
  return violations.empty() ? 0 : 1;
} catch (const std::invalid_argument& error) {
  std::cerr << "check_history: " << error.what() << '\n';
  return 2;
}
