// The files of a data set that was bound to the program at its submission. They do not change while it runs.
//
//   const neap::DataSet mesh{"mesh"};  // neap run model.so --data-set mesh
//   context.spawn<run_tile>(mesh.get_file<float>(context, "bed/tile-7"));
#pragma once

#include "neap/context.h"
#include "neap/data_file.h"

namespace neap {
inline namespace sdk {

/// A value: pass it in arguments and tokens.
struct DataSet {
  std::string name;

  /// Returns the read-only item of the file at `path`, without accessing it. The item is absent if there is no such
  /// file or data set. Reading a file of over 64 MiB fails the program: use get_part() for those.
  template <class T = char>
  [[nodiscard]] Item<T> get_file(Context& context, std::string_view path) const {
    internal::check_limit("path length", path.size(), kMaxDataPathBytes);
    return context.get_input<T>(internal::make_data_file_key(name, path));
  }

  /// Returns the item of the bytes of `file` from `part_index * file.get_part_stride()` on.
  template <class T = char>
  [[nodiscard]] Item<T> get_part(Context& context, const DataFile& file, size_t part_index) const {
    if (part_index >= file.part_digests.size()) {
      internal::throw_error<std::out_of_range>("part_index is ", part_index, ", but file \"", file.path, "\" has ",
                                               file.part_digests.size(), " parts");
    }
    return context.get_input<T>(internal::make_data_part_key(name, file, part_index));
  }

  /// Returns all files in the byte order of their paths. Throws if the submission has no such data set.
  [[nodiscard]] std::vector<DataFile> list_files(Context& context) const {
    const Read<std::byte> index = context.read(context.get_input<std::byte>(internal::make_data_index_key(name)));
    if (!index.exists()) {
      internal::throw_error<std::invalid_argument>("the submission has no data set \"", name, "\"");
    }
    return decode_value<std::vector<DataFile>>(index);
  }
};

}  // namespace sdk
}  // namespace neap
