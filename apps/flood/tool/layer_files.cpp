#include "tool/layer_files.h"

#include <tiffio.h>

#include <cmath>
#include <deque>

#include "tool/block_encoder.h"
#include "tool/error.h"
#include "tool/gdal_support.h"
#include "tool/output_directory.h"

namespace flood {
namespace {

constexpr float kDefaultNodata = -9999;
/// So many keep up with a link of 1 Gbit/s.
constexpr size_t kMaxEncodingThreadCount = 8;

/// The compressed blocks of one layer that have the same rows, from west to east.
using BlockRow = std::vector<std::string>;

float select_nodata(const Terrain& terrain, const ValueRange& range) {
  const double value = terrain.georeference.nodata_value.value_or(kDefaultNodata);
  const bool is_usable =
      std::isnan(value) || ((value < 0 || value > range.maximum) && static_cast<float>(value) == value);
  return is_usable ? static_cast<float>(value) : kDefaultNodata;
}

void create_file_without_blocks(const Terrain& terrain, const LayerFile& file) try {
  initialize_gdal();
  const std::array<const char*, 6> options = {"COMPRESS=DEFLATE", "ZLEVEL=1",      "PREDICTOR=3",
                                              "TILED=YES",        "SPARSE_OK=YES", nullptr};
  GDALDatasetUniquePtr dataset(
      GDALDataset::FromHandle(GDALCreate(GDALGetDriverByName("GTiff"), file.path.c_str(), terrain.grid.column_count,
                                         terrain.grid.row_count, 1, GDT_Float32, options.data())));
  check_gdal(dataset != nullptr);
  std::array<double, 6> transform = terrain.georeference.transform;
  check_gdal(dataset->SetGeoTransform(transform.data()) == CE_None);
  check_gdal(dataset->SetProjection(terrain.georeference.projection_wkt.c_str()) == CE_None);
  check_gdal(dataset->GetRasterBand(1)->SetNoDataValue(select_nodata(terrain, file.range)) == CE_None);
  close_dataset(std::move(dataset));
} catch (const std::runtime_error& error) {
  throw_error("cannot write {}: {}", file.path.string(), error.what());
}

/// Appends compressed blocks to a file, which GDAL cannot do.
class BlockWriter {
 public:
  explicit BlockWriter(std::filesystem::path path) : path_(std::move(path)) {
    const std::unique_ptr<TIFFOpenOptions, void (*)(TIFFOpenOptions*)> options(TIFFOpenOptionsAlloc(),
                                                                               TIFFOpenOptionsFree);
    // The messages of libtiff omit the cause, which errno has.
    const auto ignore_message = [](TIFF*, void*, const char*, const char*, va_list) { return 1; };
    TIFFOpenOptionsSetErrorHandlerExtR(options.get(), ignore_message, nullptr);
    TIFFOpenOptionsSetWarningHandlerExtR(options.get(), ignore_message, nullptr);
    file_.reset(TIFFOpenExt(path_.c_str(), "r+", options.get()));
    check_success(file_ != nullptr);
  }

  void append_blocks(BlockRow& blocks) {
    for (std::string& block : blocks) {
      check_success(TIFFWriteRawTile(file_.get(), block_count_++, block.data(), std::ssize(block)) >= 0);
    }
    OutputDirectory::start_writeback(path_);
  }

  void write_block_offsets() { check_success(TIFFFlush(file_.get()) == 1); }

 private:
  void check_success(bool has_succeeded) const {
    if (!has_succeeded) {
      const std::string cause = std::generic_category().message(errno);
      throw_error("cannot write {}: {}", path_.string(), cause);
    }
  }

  std::filesystem::path path_;
  std::unique_ptr<TIFF, void (*)(TIFF*)> file_{nullptr, TIFFClose};
  uint32_t block_count_ = 0;
};

void predict_blocks(const Terrain& terrain, const LayerFile& file, int first_row, std::span<PredictedBlock> blocks) {
  const Box raster = terrain.grid.get_raster_box();
  const float nodata = select_nodata(terrain, file.range);
  const auto select_value = [nodata, min_value = file.range.minimum](float value, float bed_m) {
    const float valid_value = value >= min_value ? value : nodata;
    return is_domain_bed(bed_m) ? valid_value : nodata;
  };
  RasterReader reader(file.values, first_row);
  for (int row = first_row; row < first_row + kTiffBlockSize; ++row) {
    std::span<const float> values;
    const float* bed_m = nullptr;
    if (raster.rows.contains(row)) {
      values = reader.read_next_row();
      bed_m = &terrain.bed_m[raster.get_offset(0, row)];
    }
    for (PredictedBlock& block : blocks) {
      const std::span<const float> part = values.first(std::min<size_t>(kTiffBlockSize, values.size()));
      TiffRowValues block_values;
      std::fill(std::transform(part.begin(), part.end(), bed_m, block_values.begin(), select_value), block_values.end(),
                nodata);
      predict_row(block_values, block[row - first_row]);
      values = values.subspan(part.size());
      bed_m += part.size();
    }
  }
}

/// Returns a row for each of `files`.
std::vector<BlockRow> encode_block_rows(const Terrain& terrain, std::span<const LayerFile> files, int first_row) {
  BlockEncoder encoder;
  ScratchVector<PredictedBlock> blocks((terrain.grid.column_count - 1) / kTiffBlockSize + 1);
  std::vector<BlockRow> rows(files.size());
  for (size_t index = 0; index < files.size(); ++index) {
    const LayerFile& file = files[index];
    if (index > 0 && file.range == files[index - 1].range &&
        file.values.has_same_bands(files[index - 1].values, {first_row, first_row + kTiffBlockSize})) {
      rows[index] = rows[index - 1];
      continue;
    }
    predict_blocks(terrain, file, first_row, blocks);
    for (const PredictedBlock& block : blocks) {
      rows[index].push_back(encoder.compress_block(block));
    }
  }
  return rows;
}

}  // namespace

void write_layers(const Terrain& terrain, const std::vector<LayerFile>& files) {
  std::vector<BlockWriter> writers;
  for (const LayerFile& file : files) {
    create_file_without_blocks(terrain, file);
    writers.emplace_back(file.path);
  }
  std::deque<std::future<std::vector<BlockRow>>> pending_rows;
  for (int row = 0; row < terrain.grid.row_count || !pending_rows.empty(); pending_rows.pop_front()) {
    for (; row < terrain.grid.row_count && pending_rows.size() < kMaxEncodingThreadCount; row += kTiffBlockSize) {
      pending_rows.push_back(
          std::async(std::launch::async, encode_block_rows, std::cref(terrain), std::span(files), row));
    }
    for (auto writer = writers.begin(); BlockRow & blocks : pending_rows.front().get()) {
      writer++->append_blocks(blocks);
    }
  }
  std::ranges::for_each(writers, &BlockWriter::write_block_offsets);
}

}  // namespace flood
