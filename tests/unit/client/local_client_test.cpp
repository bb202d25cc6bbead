// The public library, on its single-machine runtime.
#include <ext/stdio_sync_filebuf.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "simulation_support/client_error_matcher.h"

namespace neap {
namespace {

using Code = ClientError::Code;
using testing::ElementsAre;
using testing::FieldsAre;

constexpr size_t kMaxUnchunkedBytes = size_t{64} << 20;

class LocalClientTest : public testing::Test {
 public:
  Client client = Client::start_local({.worker_count = 2});
};

TEST_F(LocalClientTest, StoresListsAndDeletesItems) {
  client.put_item("b", "old");
  client.put_item("b", "newer");
  client.put_item("a", "");
  EXPECT_EQ(client.get_item("b"), "newer");
  EXPECT_THAT(client.list_items(), ElementsAre(FieldsAre("a", 0, false), FieldsAre("b", 5, false)));
  EXPECT_TRUE(client.delete_item("b"));
  EXPECT_FALSE(client.delete_item("b"));
  EXPECT_THAT([&] { client.get_item("b"); }, throws_client_error(Code::kNotFound));
}

TEST_F(LocalClientTest, StreamsValuesAroundTheChunkBoundaries) {
  for (const size_t byte_count : {size_t{0}, kMaxUnchunkedBytes, kMaxUnchunkedBytes + 1, size_t{80} << 20}) {
    std::string value(byte_count, ' ');
    for (size_t offset = 0; offset < byte_count; offset += 4096) {
      value[offset] = static_cast<char>(offset % 251);
    }
    std::istringstream input(value);
    client.put_item("name", input);
    std::ostringstream output;
    client.get_item("name", output);
    EXPECT_TRUE(output.view() == value) << byte_count;
    EXPECT_THAT(client.list_items(), ElementsAre(FieldsAre("name", byte_count, false)));
  }
}

TEST_F(LocalClientTest, FailedStreamsAreErrorsAndChangeNothing) {
  client.put_item("name", "value");
  std::ifstream unopened_input("");
  EXPECT_THAT([&] { client.put_item("name", unopened_input); }, throws_client_error(Code::kInvalid, "cannot read"));
  std::ofstream unopened_output("");
  EXPECT_THAT([&] { client.get_item("name", unopened_output); }, throws_client_error(Code::kInvalid, "cannot write"));
  EXPECT_EQ(client.get_item("name"), "value");
}

TEST_F(LocalClientTest, ReadErrorOfAStdioStreamChangesNothing) {
  client.put_item("name", "value");
  const std::unique_ptr<FILE, decltype(&std::fclose)> directory(std::fopen("/", "r"), std::fclose);
  __gnu_cxx::stdio_sync_filebuf<char> buffer(directory.get());
  std::istream input(&buffer);
  EXPECT_THAT([&] { client.put_item("name", input); }, throws_client_error(Code::kInvalid, "cannot read"));
  EXPECT_EQ(client.get_item("name"), "value");
}

TEST_F(LocalClientTest, StreamIsConsumedOnlyOnceAndKeepsItsExceptionMask) {
  std::istringstream input("value");
  input.exceptions(std::ios::failbit);
  client.put_item("name", input);
  EXPECT_EQ(input.exceptions(), std::ios::failbit);
  EXPECT_THAT([&] { client.put_item("name", input); }, throws_client_error(Code::kInvalid, "failbit"));
  EXPECT_EQ(client.get_item("name"), "value");
  std::ofstream full_output("/dev/full");
  full_output.exceptions(std::ios::badbit);
  EXPECT_THAT([&] { client.get_item("name", full_output); }, throws_client_error(Code::kInvalid, "cannot write"));
}

TEST_F(LocalClientTest, RefusesInvalidArguments) {
  EXPECT_THAT([&] { client.put_item("", "value"); }, throws_client_error(Code::kInvalid, "0 bytes"));
  EXPECT_THAT([&] { client.get_item(std::string(256, 'x')); }, throws_client_error(Code::kInvalid, "256 bytes"));
  EXPECT_THAT([&] { client.delete_item(".neap/chunk"); }, throws_client_error(Code::kInvalid, "reserved"));
  EXPECT_THAT([&] { client.get_program("12"); }, throws_client_error(Code::kInvalid, "hexadecimal"));
  EXPECT_THAT([&] { client.wait_for_program(std::string(32, '1')); }, throws_client_error(Code::kNotFound));
  EXPECT_THAT([&] { client.request_leave("local"); }, throws_client_error(Code::kInvalid));
}

TEST_F(LocalClientTest, FailedSubmissionsLeaveNoProgram) {
  const auto expect_refusal = [&](const Submission& submission, const std::string& text) {
    EXPECT_THAT([&] { client.submit_program(submission); }, throws_client_error(Code::kInvalid, text));
  };
  expect_refusal({.module_path = "absent.so"}, "absent.so");
  expect_refusal({.module_path = ECHO_MODULE, .arguments = {std::string(1, '\0')}}, "NUL");
  expect_refusal({.module_path = ECHO_MODULE, .inputs = {{.key = "a"}, {.key = "a"}}}, "twice");
  const auto produce_oversized_value = [] { return std::string(kMaxUnchunkedBytes + 1, 'x'); };
  expect_refusal({.module_path = ECHO_MODULE, .inputs = {{.key = "a", .produce_value = produce_oversized_value}}},
                 "more than the limit");
  EXPECT_TRUE(client.list_programs().empty());
}

TEST_F(LocalClientTest, ReturnsLargeOutputInKeyOrderWithProgress) {
  Submission submission{.module_path = ECHO_MODULE};
  std::vector<ProgramOutput> expected_output;
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    const auto& [key, value] =
        expected_output.emplace_back(ProgramOutput{{letter}, std::string(size_t{2} << 20, letter)});
    submission.arguments.push_back(key);
    submission.inputs.push_back({key, value});
  }
  const std::string program = client.submit_program(submission);
  uint64_t completed_units = 0;
  const ProgramInfo info = client.wait_for_program(
      program, [&](const ProgramInfo& progress) { completed_units = progress.completed_units; });
  EXPECT_EQ(get_state_name(info.state), "succeeded");
  EXPECT_EQ(info.name, "echo_inputs");
  EXPECT_EQ(completed_units, expected_output.size());
  EXPECT_TRUE(client.get_output(program) == expected_output);
  EXPECT_EQ(client.cancel_program(program).state, ProgramInfo::State::kSucceeded);
}

TEST_F(LocalClientTest, ReportsAFailedProgram) {
  const ProgramInfo info = client.wait_for_program(client.submit_program({ECHO_MODULE, {"terrain"}}));
  EXPECT_EQ(info.state, ProgramInfo::State::kFailed);
  EXPECT_THAT(info.error, testing::HasSubstr("there is no input terrain"));
  EXPECT_THAT([&] { client.get_output(info.id); }, throws_client_error(Code::kInvalid));
}

TEST_F(LocalClientTest, SixtyThreadsShareOneClient) {
  std::vector<std::jthread> threads(60);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([this, value = std::to_string(index)] {
      const std::string program =
          client.submit_program({.module_path = ECHO_MODULE, .arguments = {"a"}, .inputs = {{"a", value}}});
      client.put_item("shared name", value);
      client.wait_for_program(program);
      EXPECT_THAT(client.get_output(program), ElementsAre(ProgramOutput{"a", value}));
    });
  }
  threads.clear();
  EXPECT_EQ(client.list_programs().size(), 60);
  EXPECT_EQ(client.get_status().sites.at(0).counters.at("committed_frame_count"), 120);
}

}  // namespace
}  // namespace neap
