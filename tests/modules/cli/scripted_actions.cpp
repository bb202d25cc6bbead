// Performs the action that its first argument names, for tests of the command line.
#include <fcntl.h>
#include <neap/neap.h>
#include <sys/syscall.h>
#include <unistd.h>

void print_item(neap::Context& context, neap::Await<char> item) {
  context.print(std::string_view(item.data(), item.size()));
}

void dereference_null(neap::Context& context) {
  const int* volatile pointer = nullptr;
  context.print(*pointer);
}

void exit_thread() { syscall(SYS_exit, 0); }

void throw_exception(const std::string& message) { throw std::runtime_error(message); }

void create_file(neap::Context& context, const std::string& path) {
  context.print(open(path.c_str(), O_WRONLY | O_CREAT, 0600));
}

void loop_forever(neap::Context& /*context*/) {
  for (volatile bool is_running = true; is_running;) {
  }
}

void receive_token(neap::Done /*token*/) {}

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const std::string action = arguments.get(0);
  const std::string operand = arguments.get(1, "");
  if (action == "echo") {
    for (size_t index = 1; index < arguments.size(); ++index) {
      context.emit_text(index, arguments.get(index), "\n");
    }
  } else if (action == "input") {
    for (size_t index = 1; index < arguments.size(); ++index) {
      context.print(context.read_input<std::string>(arguments.get(index)));
    }
  } else if (action == "await") {
    context.spawn<print_item>(context.get_named_item(operand));
  } else if (action == "store") {
    context.assign(context.get_named_item(operand), arguments.get(2));
  } else if (action == "crash") {
    context.spawn<dereference_null>();
  } else if (action == "abort") {
    std::abort();
  } else if (action == "throw") {
    context.spawn<throw_exception>(operand);
  } else if (action == "open") {
    context.spawn<create_file>(operand);
  } else if (action == "exit_thread") {
    context.spawn<exit_thread>();
  } else if (action == "loop") {
    context.spawn<loop_forever>();
  } else if (action == "deadlock") {
    std::ignore = context.create_frame<receive_token>();
  } else {
    throw std::invalid_argument("unknown action " + action);
  }
}
