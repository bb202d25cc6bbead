#include "execution/frames/program_opener.h"

#include "base/assert.h"
#include "execution/damage_handler.h"
#include "execution/task_dispatcher.h"

namespace neap {

bool ProgramOpener::open_program() {
  if (!is_open_ && !module_read_) {
    is_open_ = dispatcher_.open_program(memory_.program, link_.get_info().module_digest);
    if (!is_open_) {
      module_read_ = std::make_unique<Transaction>(memory_, Accessor{},
                                                   [this](Transaction::Status status) { install_module(status); });
      install_module(module_read_->acquire_undeclared({make_input_item_id(memory_.program, "")}));
    }
  }
  return is_open_;
}

void ProgramOpener::install_module(Transaction::Status status) {
  if (status == Transaction::Status::kWaiting) {
    return;
  }
  const Sha256Digest& digest = link_.get_info().module_digest;
  const ItemSnapshot module = module_read_->take_snapshots().at(0);
  module_read_.reset();
  if (!module.exists) {
    link_.fail_program("the program was started without a module");
    return;
  }
  if (!module.body.is_intact()) {
    repair_value(link_, "the module");
    return;
  }
  dispatcher_.get_executor().add_module(digest, module.body);
  is_open_ = dispatcher_.open_program(memory_.program, digest);
  NEAP_ASSERT(is_open_);
  dispatcher_.request_dispatch();
}

void ProgramOpener::close_program() {
  module_read_.reset();
  if (std::exchange(is_open_, false)) {
    dispatcher_.close_program(memory_.program);
  }
}

}  // namespace neap
