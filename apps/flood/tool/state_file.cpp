// After its format tag, the file has a section with its Header, one with each member's PackedFlow, one with the
// permanent water (from format 2), one with the members' StepHistory (from format 3) and one with each member's bank
// factors (from format 4). A section is a SectionHeader and an encoded value.
#include "tool/state_file.h"

#include <neap/value.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstring>
#include <fstream>

#include "tool/error.h"

namespace flood {
namespace {

constexpr int kFormatVersion = 4;

std::string make_format_tag(int version) { return fmt::format("flood state {}\n", version); }

struct SectionHeader {
  uint64_t byte_count = 0;
  uint64_t checksum = 0;
};

struct Header {
  std::string time;
  std::string grid;
  uint64_t terrain_checksum = 0;
  uint64_t member_count = 0;
};

std::string describe_grid(const Terrain& terrain) {
  const Grid& grid = terrain.grid;
  const std::array<double, 6>& transform = terrain.georeference.transform;
  return fmt::format("{} x {} cells of {:.6g} x {:.6g} m from ({:.12g}, {:.12g})", grid.column_count, grid.row_count,
                     grid.cell_width_m, grid.cell_height_m, transform[0], transform[3]);
}

void write_section(std::ostream& file, const auto& value) {
  const std::string bytes = neap::encode_value(value);
  file << neap::encode_value(SectionHeader{bytes.size(), XXH3_64bits(bytes.data(), bytes.size())}) << bytes;
}

class SectionReader {
 public:
  explicit SectionReader(const std::filesystem::path& path) {
    std::error_code error;
    remaining_byte_count_ = std::filesystem::file_size(path, error);
    if (error) {
      throw_error("{}", error.message());
    }
    file_.open(path, std::ios::binary);
    const std::string tag = read_bytes(std::min(remaining_byte_count_, make_format_tag(kFormatVersion).size()));
    while (format_version_ > 0 && tag != make_format_tag(format_version_)) {
      --format_version_;
    }
    if (format_version_ == 0) {
      throw_error("it is not a state that this version of neap-flood can read");
    }
  }

  [[nodiscard]] int get_format_version() const { return format_version_; }
  [[nodiscard]] bool has_remaining_bytes() const { return remaining_byte_count_ > 0; }

  template <typename Value>
  Value read_section() {
    const auto header = neap::decode_value<SectionHeader>(read_bytes(sizeof(SectionHeader)));
    const std::string bytes = read_bytes(header.byte_count);
    if (XXH3_64bits(bytes.data(), bytes.size()) != header.checksum) {
      throw_error("the file is damaged: a checksum does not match");
    }
    return neap::decode_value<Value>(bytes);
  }

 private:
  std::string read_bytes(uint64_t byte_count) {
    if (byte_count > remaining_byte_count_) {
      throw_error("the file is truncated");
    }
    remaining_byte_count_ -= byte_count;
    std::string bytes(byte_count, 0);
    if (!file_.read(bytes.data(), std::ssize(bytes))) {
      throw_error("{}", std::strerror(errno));
    }
    return bytes;
  }

  int format_version_ = kFormatVersion;
  std::ifstream file_;
  uint64_t remaining_byte_count_ = 0;
};

/// Joins the parts that the edges of tiles have cut.
PackedFlow repack_flow(const PackedFlow& parts, const Box& cells) {
  PackedFlow repacked;
  for (int row = 0; row < cells.rows.end; row += kFlowPartSize) {
    const Box band = intersect(cells, {cells.columns, {row, row + kFlowPartSize}});
    pack_flow(unpack_flow(parts, band), band, repacked);
  }
  return repacked;
}

}  // namespace

std::string get_state_file_name(const Timestamp& start, double elapsed_s) {
  std::string time = format_timestamp(start, elapsed_s);
  std::erase_if(time, [](char character) { return character == '-' || character == ':'; });
  return fmt::format("state_{}.bin", time);
}

uint64_t compute_terrain_checksum(const Terrain& terrain) {
  return XXH3_64bits_withSeed(terrain.bed_m.data(), std::span(terrain.bed_m).size_bytes(),
                              std::llround(1000 * terrain.datum_m));
}

void write_state_file(const std::filesystem::path& directory, const Scenario& scenario, const SavedMembers& members) {
  const Timestamp start = scenario.start_time.value_or(Timestamp{});
  const double time_s = scenario.forecast.cycle.save_time_s;
  const std::filesystem::path path = directory / get_state_file_name(start, time_s);
  std::ofstream file(path, std::ios::binary);
  write_section(file << make_format_tag(kFormatVersion),
                Header{format_timestamp(start, time_s), describe_grid(scenario.terrain),
                       scenario.forecast.cycle.terrain_checksum, members.flows.size()});
  for (const PackedFlow& parts : members.flows) {
    write_section(file, repack_flow(parts, scenario.forecast.grid.get_model_box()));
  }
  write_section(file, scenario.forecast.permanent_water);
  write_section(file, members.histories);
  for (const PackedFlow& parts : members.bank_factors) {
    write_section(file, repack_flow(parts, scenario.forecast.grid.get_model_box()));
  }
  file.close();
  if (!file) {
    throw_error("cannot write {}: {}", path.string(), std::strerror(errno));
  }
}

SavedState read_state_file(const std::filesystem::path& path, const Timestamp& time, const Terrain& terrain) try {
  SectionReader reader(path);
  const auto header = reader.read_section<Header>();
  if (header.time != format_timestamp(time)) {
    throw_error("its time is {}, but the forecast starts at {}", header.time, format_timestamp(time));
  }
  if (header.grid != describe_grid(terrain)) {
    throw_error("its grid has {}, but the terrain has {}", header.grid, describe_grid(terrain));
  }
  if (header.terrain_checksum != compute_terrain_checksum(terrain)) {
    throw_error("it was computed on a terrain with other elevations");
  }
  SavedState state;
  while (state.members.flows.size() < header.member_count) {
    state.members.flows.push_back(reader.read_section<PackedFlow>());
  }
  if (reader.get_format_version() >= 2) {
    state.permanent_water = reader.read_section<std::vector<WaterRun>>();
  }
  if (reader.get_format_version() >= 3) {
    state.members.histories = reader.read_section<std::vector<StepHistory>>();
  }
  while (reader.get_format_version() >= 4 && state.members.bank_factors.size() < header.member_count) {
    state.members.bank_factors.push_back(reader.read_section<PackedFlow>());
  }
  if (reader.has_remaining_bytes()) {
    throw_error("the file is damaged: it is longer than its format {} allows", reader.get_format_version());
  }
  return state;
} catch (const std::exception& error) {
  throw_error("initial_state {}: {}", path.string(), error.what());
}

}  // namespace flood
