// The client library: named items, programs and status of a Neap cluster. Link the CMake target Neap::client.
//
//   neap::Client client = neap::Client::connect();  // NEAP_CONNECT and NEAP_KEY_FILE
//   const std::string program = client.submit_program({.module_path = "fibonacci.so", .arguments = {"30"}});
//   if (client.wait_for_program(program).state == neap::ProgramInfo::State::kSucceeded) {
//     client.read_output(program, [](std::string_view key, std::string_view value) { std::cout << value; });
//   }
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <iosfwd>
#include <map>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#define NEAP_CLIENT_API __attribute__((visibility("default")))

namespace neap {
inline namespace client_v1 {

/// Every failure of a Client. Unless the code is kOutcomeUnknown, a failed write or submission changed nothing.
class NEAP_CLIENT_API ClientError : public std::runtime_error {
 public:
  enum class Code : uint8_t {
    kNotFound,        ///< There is no such item, program or site.
    kOutcomeUnknown,  ///< A write was sent but not answered before the timeout. It may still take effect.
    kInvalid,         ///< A bad argument, file or module, or an exceeded limit.
    kUnavailable,     ///< There was no answer before the timeout. what() gives the reason.
    kRejected,        ///< The sites have another cluster key or protocol version.
    kLost,            ///< The item or program, if it existed, was lost in a recovery. See also read_output().
  };

  ClientError(Code code, const std::string& message) : std::runtime_error(message), code_(code) {}

  Code get_code() const { return code_; }

 private:
  Code code_;
};

struct ConnectOptions {
  /// "host:port" of any sites; an element may be a comma-separated list. If empty, NEAP_CONNECT is used.
  std::vector<std::string> addresses = {};
  /// If empty, NEAP_KEY_FILE is used.
  std::filesystem::path key_file = {};
  /// How long each request retries and fails over. Each chunk, input and output page is a request of its own.
  std::chrono::milliseconds timeout = std::chrono::seconds(60);
};

struct LocalOptions {
  uint32_t worker_count = 0;  ///< 0 means one for each available core.
  /// Fails a program with conflicting accesses that no chain of frame creations and tokens orders, even if the depth
  /// rule allows them. A checked program makes at most 4,194,304 item accesses. Unless `is_in_process` is set, it also
  /// runs each task three times, and fails if its effects depend on uninitialized memory or on addresses.
  bool checks_races = false;
  /// Runs tasks one at a time in this process, for debuggers and sanitizers. There is no sandbox: a module has the
  /// caller's privileges, and its crash ends the process. `worker_count` is ignored.
  bool is_in_process = false;
  /// If not empty, receives the first 500,000 tasks in the Chrome trace format. It is complete once the client is gone.
  std::string trace_file;
};

struct NamedItemInfo {
  std::string name;
  uint64_t byte_count = 0;  ///< For a data set, the sum of its files.
  bool is_data_set = false;
};

struct DataFileInfo {
  std::string path;  ///< Relative, with '/' between its components.
  uint64_t byte_count = 0;
  bool is_executable = false;
};

/// A tree of files that a program reads through <neap/data_set.h>. It does not change after the submission.
struct DataSetBinding {
  std::string name = {};  ///< Unique in the submission.
  /// If empty, the program gets the stored data set `name`. Otherwise it gets these files, and no name is stored.
  std::filesystem::path directory = {};
};

/// A sealed item of up to 64 MiB that travels with a submission, and that the program reads by its key.
struct SubmissionInput {
  std::string key = {};  ///< 1 to 255 bytes, unique in the submission.
  std::string value = {};
  /// If set, it replaces `value`. It is called once, on the submitting thread and in the order of the inputs, just
  /// before the upload, so the inputs need not be in memory together.
  std::function<std::string()> produce_value = {};
  /// If most of the value is rasters of 32-bit numbers, the numbers in each row. A value of up to 24 MiB is then stored
  /// and transferred in a lossless packed form. Tasks see the same bytes, whatever this is.
  size_t row_length = 0;
  /// Optional: the SHA-256 digest and the size of what `produce_value` returns. It is then called, possibly out of
  /// order, only if the cluster lacks those bytes or they are few. It excludes `row_length`.
  std::optional<std::array<uint8_t, 32>> digest = {};
  size_t byte_count = 0;
};

struct Submission {
  std::filesystem::path module_path = {};
  std::vector<std::string> arguments = {};
  /// For listings. If empty, the stem of `module_path`. The part before its last slash is the program's project, and
  /// projects get equal shares of the pool among equal deadlines.
  std::string name = {};
  std::vector<SubmissionInput> inputs = {};
  /// Keeps all the program's state on two disks. Required to write named items.
  bool is_durable = false;
  /// Programs with earlier deadlines run first. Missing the deadline does not end the program.
  std::optional<std::chrono::system_clock::time_point> deadline = {};
  /// Runs the program at least twice, and publishes its output only if two disjoint sets of sites agree on it. It needs
  /// two sites with workers, and excludes `is_durable`.
  bool is_verified = false;
  /// With `is_verified`: if the pool permits no two such runs, an output that no run contradicts is published anyway.
  /// ProgramInfo::is_verified tells which happened.
  bool is_verification_optional = false;
  std::vector<DataSetBinding> data_sets = {};
  /// Until this program ends, the running programs with the same `name` lose their deadlines and yield their cores.
  bool supersedes_earlier = false;
};

struct ProgramInfo {
  enum class State : uint8_t { kUploading, kRunning, kSucceeded, kFailed, kCancelled };

  std::string id;  ///< 32 hexadecimal digits.
  std::string name;
  State state = State::kUploading;
  std::string error;  ///< Why the program failed.
  uint32_t attempt_number = 0;
  int64_t deadline_unix_ms = 0;  ///< 0 if there is none.
  int64_t submit_unix_ms = 0;
  int64_t end_unix_ms = 0;  ///< 0 until the program ends.
  // The counts below describe the current attempt. They lag while it runs, and are exact once it has succeeded.
  // The run time and the units also include the other runs of a verified program.
  uint64_t task_count = 0;
  uint64_t run_time_ns = 0;
  uint64_t completed_units = 0;  ///< Progress, as the program reports it, up to `total_units`.
  uint64_t total_units = 0;
  uint32_t shard_count = 0;
  /// The last lines of Context::log(), and the number of lines before them. list_programs() omits both.
  uint64_t dropped_log_line_count = 0;
  std::vector<std::string> log_lines;
  /// The time and the `task_count` to which the program would roll back if several sites crashed. Both are 0 if it has
  /// no checkpoint.
  int64_t checkpoint_unix_ms = 0;
  uint64_t checkpoint_task_count = 0;
  uint32_t rollback_count = 0;  ///< How often it has returned to a checkpoint or to its start.
  /// Programs with the same value have progress units of about equal cost. It is 0 unless the units were declared
  /// at the submission, and only get_history() sets it.
  uint32_t unit_type_id = 0;
  /// The complete runs that it has had and is expected to have. It is 0 without Submission::is_verified.
  uint32_t verification_run_count = 0;
  bool is_verified = false;  ///< It has succeeded, and two runs on disjoint sets of sites gave its output.
  /// The remaining sites lack the memory for it. It resumes from its checkpoint by itself.
  bool is_suspended = false;

  bool has_ended() const { return state >= State::kSucceeded; }
};

struct ProgramOutput {
  std::string key;
  std::string value;

  bool operator==(const ProgramOutput&) const = default;
};

struct SiteStatus {
  enum class State : uint8_t { kActive, kJoining, kLeaving, kSuspect, kOffline };

  std::string address;
  State state = State::kActive;
  std::string zone;
  bool is_always_on = false;
  bool is_voter = false;
  uint32_t worker_count = 0;
  uint32_t primary_shard_count = 0;
  uint32_t backup_shard_count = 0;
  /// Activity by counter name, such as "committed_frame_count" and "migrated_item_count" (see docs/client.md). Empty
  /// if the site did not report in time.
  std::map<std::string, uint64_t> counters;
  uint64_t wrong_result_count = 0;  ///< The wrong task results that audits have found since the last readmission.
  bool is_quarantined = false;      ///< It had too many, and runs no tasks until Client::readmit_site().
  /// If not 0, the site runs no tasks for this long, because it has failed or delayed tasks that others completed.
  uint32_t suspension_period_s = 0;
  std::string suspension_reason;  ///< Describes the last such task.
  /// When a suspect site stopped answering. It is 0 if that is unknown, or once get_history() has it.
  int64_t failure_unix_ms = 0;
};

/// An item that clients or other shards have requested often in the last few seconds.
struct HotItem {
  std::string description;
  double requests_per_s = 0;  ///< A lower bound.
};

struct ClusterStatus {
  std::string cluster_id;
  uint64_t view_number = 0;
  /// Whether the voters confirmed that this status is current. Otherwise it is the last state known to one site.
  bool has_quorum = false;
  uint32_t shard_count = 0;
  /// 0 only when any one site may safely die: every shard has two live replicas, and the voters would keep a quorum.
  uint32_t under_replicated_shard_count = 0;
  /// Shards that cannot acknowledge a write now.
  uint32_t unavailable_shard_count = 0;
  /// The sites whose return the unavailable shards, or the voters' quorum, wait for.
  std::vector<std::string> awaited_addresses;
  std::vector<SiteStatus> sites;   ///< One entry for each address, in address order.
  std::vector<HotItem> hot_items;  ///< At most 10, the most requested first.
};

/// The work that a program is expected to have. It affects only finish estimates.
struct WorkDeclaration {
  static constexpr size_t kMaxPartCount = 256;

  /// The total that it will pass to Context::add_progress(). A unit must cost about the same in all programs of the
  /// module.
  uint64_t total_units = 0;
  /// Optional. The rounds (docs/scheduling.md) that it needs for each of up to kMaxPartCount equal parts of its units.
  std::vector<float> round_counts = {};
};

struct ClusterHistory;  // In <neap/history.h>.

/// What it takes to continue without the sites that do not answer. See docs/recovery.md.
struct RecoveryPlan {
  std::vector<std::string> excluded_addresses = {};  ///< These sites can never rejoin with their data directories.
  bool replaces_voters = false;
  uint32_t single_copy_shard_count = 0;  ///< Durable shards that continue from one replica.
  // Durable shards with no replica left. If there is any, unfinished programs with no checkpoint fail.
  uint32_t lost_catalog_shard_count = 0;
  uint32_t lost_work_shard_count = 0;
  /// Durable shards whose remaining copies cannot be shown to be current. They may lack confirmed writes.
  uint32_t unverified_shard_count = 0;
  /// When the earliest of their sites last received a view as a replica, or 0 if that is unknown.
  int64_t unverified_since_unix_ms = 0;

  bool operator==(const RecoveryPlan&) const = default;
  bool is_empty() const { return *this == RecoveryPlan{}; }
};

/// Returns the lowercase name of `state`, such as "succeeded" or "active".
NEAP_CLIENT_API std::string_view get_state_name(ProgramInfo::State state);
NEAP_CLIENT_API std::string_view get_state_name(SiteStatus::State state);

/// A connection to a cluster, or a single-machine runtime. Any number of threads may call one Client at once.
///
/// Every function blocks, and throws ClientError. Until the timeout, a request is retried and fails over between
/// sites, including members that were not given in ConnectOptions. A retried write or submission counts once.
/// Callbacks run on the calling thread, and their exceptions propagate.
class NEAP_CLIENT_API Client {
 public:
  using ProgressHandler = std::function<void(const ProgramInfo& program)>;
  using OutputHandler = std::function<void(std::string_view key, std::string_view value)>;

  /// Checks `options` and reads the key. The first request opens the first connection.
  static Client connect(const ConnectOptions& options = {});
  /// Starts a runtime in this process, with sandboxed workers but no sockets or disk. It ends with the Client.
  static Client start_local(const LocalOptions& options = {});

  Client(Client&& other) noexcept;
  Client& operator=(Client&& other) noexcept;
  ~Client();

  /// Creates or atomically overwrites an item. A name has 1 to 255 bytes and does not start with ".neap/". A value over
  /// 64 MiB is stored as chunks, which clients can read but programs cannot.
  void put_item(std::string_view name, std::string_view value);
  /// Reads `input` to its end, in bounded memory.
  void put_item(std::string_view name, std::istream& input);
  /// Returns the latest saved value. Throws kNotFound if there is none.
  std::string get_item(std::string_view name);
  /// Writes the latest saved value to `output`, in bounded memory. Nothing is written unless all of it was read.
  void get_item(std::string_view name, std::ostream& output);
  /// Returns nothing if there is no such item or data set.
  std::optional<NamedItemInfo> find_item(std::string_view name);
  /// Deletes an item or a data set. Returns whether it existed.
  bool delete_item(std::string_view name);
  /// Returns all items in name order. It is not a snapshot across names.
  std::vector<NamedItemInfo> list_items();

  /// Creates or atomically replaces the item `name` by a data set of the files under `directory`, and uploads only the
  /// contents that the cluster lacks. It follows symbolic links, and omits empty directories. The name has 1 to 48
  /// bytes and no '=', a path has at most 200 bytes, and there are at most 100,000 files.
  void put_data_set(std::string_view name, const std::filesystem::path& directory);
  /// Writes all files of the latest saved version, or none, to `output_directory`, which must be new or empty.
  void get_data_set(std::string_view name, const std::filesystem::path& output_directory);
  /// Returns the files of the latest saved version in path order.
  std::vector<DataFileInfo> list_data_set(std::string_view name);

  /// Uploads and starts a program, which then runs without this client. Returns its id.
  std::string submit_program(const Submission& submission);
  /// Also declares the program's work, so that its finish estimate exists while it is queued, and follows its share of
  /// the cores. `declare_work` is called once, after the upload.
  std::string submit_program(const Submission& submission, const std::function<WorkDeclaration()>& declare_work);
  ProgramInfo get_program(std::string_view program_id);
  /// Returns once the program has succeeded, failed or been cancelled. Calls `on_progress` every 0.25 to 2 s, and
  /// with the final state. Without a `timeout` it outlasts any outage, provided that this Client has reached a site.
  ProgramInfo wait_for_program(std::string_view program_id, const ProgressHandler& on_progress = {},
                               std::optional<std::chrono::milliseconds> timeout = {});
  /// Passes the output of a program that succeeded to `on_output` in key order, in bounded memory.
  /// Throws kLost if the output is unverified, and an audit has found it wrong or a site that computed it is
  /// quarantined.
  void read_output(std::string_view program_id, const OutputHandler& on_output);
  std::vector<ProgramOutput> get_output(std::string_view program_id);
  /// Passes the values that a running or succeeded program has emitted since `cursor` to `on_output`, in no particular
  /// order, and advances `cursor`, which is empty at first. A verified program has none until it has succeeded. Until
  /// then, those of any other program are provisional: if a rollback or a failover has made the earlier ones void, it
  /// calls `on_restart`, and passes all values again. Once the program has succeeded, a further call makes the values
  /// since the last restart equal to its output.
  void read_early_output(std::string_view program_id, std::string& cursor, const OutputHandler& on_output,
                         const std::function<void()>& on_restart);
  /// Returns the resulting state. A program that has already ended stays as it is.
  ProgramInfo cancel_program(std::string_view program_id);
  /// Deletes the record and the output of a program that has ended.
  void remove_program(std::string_view program_id);
  /// Returns all programs in submission order.
  std::vector<ProgramInfo> list_programs();
  /// Returns lines of text that say what the program waits for.
  std::vector<std::string> explain_program(std::string_view program_id);

  /// Answers without a quorum too.
  ClusterStatus get_status();
  /// Returns the events from `since` on, and the open programs. After the timeout, it returns the parts that have
  /// answered. It is for monitoring: a crash can undo the last moment of what it shows.
  ClusterHistory get_history(std::chrono::system_clock::time_point since);
  /// Adds a failed program to the history, so that operators also see a job that failed outside the cluster, such as on
  /// its input files. It retries for at most 2 s.
  void report_failure(std::string_view name, std::string_view error);
  /// Asks the site that advertises `address` to leave gracefully. Returns once it has begun to.
  void request_leave(std::string_view address);
  /// Ends any quarantine or suspension of the site that advertises `address`, and forgets its wrong results.
  void readmit_site(std::string_view address);
  /// Changes nothing. The plan is empty if the cluster waits for no absent site.
  RecoveryPlan plan_recovery();
  /// Executes a result of plan_recovery(), which is irreversible. Throws kInvalid if another plan is needed by now,
  /// or if it has unverified shards and `accepts_stale_data` is false.
  void recover_cluster(const RecoveryPlan& confirmed_plan, bool accepts_stale_data = false);

 private:
  class Implementation;
  explicit Client(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace client_v1
}  // namespace neap
