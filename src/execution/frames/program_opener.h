#pragma once

#include "execution/attempt_link.h"
#include "memory/transaction.h"

namespace neap {

class TaskDispatcher;

/// Opens an attempt's program in the site's executor, after fetching its module if that is not cached.
class ProgramOpener {
 public:
  ProgramOpener(TaskDispatcher& dispatcher, AttemptLink& link, const ProgramMemory& memory)
      : dispatcher_(dispatcher), link_(link), memory_(memory) {}

  /// Returns whether the program is open. If not, a dispatch follows when it is.
  bool open_program();
  /// The caller has cancelled its tasks. Does nothing if the program is neither open nor being opened.
  void close_program();
  bool is_fetching_module() const { return module_read_ != nullptr; }

 private:
  void install_module(Transaction::Status status);

  TaskDispatcher& dispatcher_;
  AttemptLink& link_;
  const ProgramMemory& memory_;
  bool is_open_ = false;
  std::unique_ptr<Transaction> module_read_;
};

}  // namespace neap
