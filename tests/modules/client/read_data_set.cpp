// Prints the path, size and checksum of each file of a data set, each from a task of its own.
// Arguments: DATA_SET [GATE [PATH]]. It first waits for the named item GATE, unless that is "-". With PATH, it prints
// only that file's text.
#include <neap/data_set.h>
#include <neap/neap.h>

void describe_file(neap::Context& context, const neap::DataSet& data_set, const neap::DataFile& file) {
  uint64_t byte_count = 0;
  uint64_t sum = 0;
  for (size_t index = 0; index < file.part_digests.size(); ++index) {
    for (const uint8_t byte : context.read(data_set.get_part<uint8_t>(context, file, index))) {
      ++byte_count;
      sum += byte;
    }
  }
  context.emit_text(file.path, file.path, " ", byte_count, " ", sum, file.is_executable ? " executable\n" : "\n");
}

void print_file(neap::Context& context, neap::Read<char> file) {
  context.print(file.exists() ? std::string(file.begin(), file.end()) : "absent");
}

void read_files(neap::Context& context, const neap::DataSet& data_set, const std::string& path) {
  if (!path.empty()) {
    return context.spawn<print_file>(data_set.get_file(context, path));
  }
  for (const neap::DataFile& file : data_set.list_files(context)) {
    context.spawn<describe_file>(data_set, file);
  }
}

void await_gate(neap::Context& context, neap::Await<char> /*gate*/, const neap::DataSet& data_set,
                const std::string& path) {
  read_files(context, data_set, path);
}

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const neap::DataSet data_set{arguments.get<std::string>(0)};
  const std::string gate = arguments.get(1, std::string("-"));
  const std::string path = arguments.get(2, std::string());
  if (gate == "-") {
    read_files(context, data_set, path);
  } else {
    context.spawn<await_gate>(context.get_named_item(gate), data_set, path);
  }
}
