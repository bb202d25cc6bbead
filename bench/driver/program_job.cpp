#include "driver/program_job.h"

#include <neap/output_key.h>
#include <neap/value.h>

namespace neap::bench {
namespace {

std::string generate_chunk(const MeshSpec& mesh, uint64_t seed, uint32_t chunk) {
  std::vector<uint64_t> words(mesh.chunk_word_count);
  for (size_t index = 0; index < words.size(); ++index) {
    words[index] = mesh.generate_word(seed, chunk, index);
  }
  return encode_value(words);
}

}  // namespace

ProgramJob make_program_job(const ProgramSpec& spec, const MeshSpec& mesh, const std::filesystem::path& module_path) {
  const SequentialResult expected = compute_sequential_result(spec);
  ProgramJob job{
      {.module_path = module_path, .inputs = {{kSpecInputKey, encode_value(spec)}}}, {}, expected.work_amounts};
  job.submission.is_durable = spec.hot_items && spec.hot_items->shape == HotShape::kNamedTiles;
  for (const auto& [key, answer] : expected.answers) {
    job.expected_output.push_back({OutputKey(key).to_string(), encode_value(answer)});
  }
  for (uint32_t chunk = 0; chunk < mesh.chunk_count; ++chunk) {
    job.submission.inputs.push_back({MeshSpec::get_input_key(chunk), generate_chunk(mesh, spec.seed, chunk)});
  }
  return job;
}

}  // namespace neap::bench
