// Histories of operations on named items, and a linearizability checker. CMake target: neap_history.
//
// `test_bin/check_history FILE` checks a history file. It exits with 0 if the history is linearizable, with 1 if it is
// not, and with 2 if the file is malformed or has no successful operation. The file has one JSON object on each line,
// in any order:
//
//   {"key": "a", "operation": "write",  "value": "c1-7", "start": 100, "end": 250, "outcome": "ok", "client": "c1"}
//   {"key": "a", "operation": "read",   "value": "c1-7", "start": 260, "end": 300, "outcome": "ok"}
//   {"key": "a", "operation": "delete", "existed": true, "start": 310, "end": 400, "outcome": "ok"}
//   {"key": "a", "operation": "read",   "value": null,   "start": 410, "end": 420, "outcome": "ok"}
//   {"key": "a", "operation": "write",  "value": "c1-8", "start": 500, "end": 900, "outcome": "unknown"}
//
//   value       The string written or read, or a digest of it; null if a read found no item. No two writes to one key
//               have the same value.
//   start, end  Integers from one monotonic clock, taken before the request was sent and after its reply arrived.
//   outcome     "ok"; "failed": it never takes effect; "unknown": it takes effect at any time after `start`, or never.
//   existed     Optional, for a write or a delete: whether the item existed before.
//   previous    Optional, for a write or a delete that is an atomic read-modify-write: the value replaced, or null.
//   client      Optional. It only appears in reports.
//
// Every key is absent at first. Keys are checked independently of each other. The search is exponential in the number
// of concurrent deletes of one key at worst; keep that below ten.
#pragma once

#include <cstdint>
#include <istream>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace neap::history {

/// Empty if the item is absent.
using Value = std::optional<std::string>;

struct Operation {
  enum class Kind : uint8_t { kRead, kWrite, kDelete };
  enum class Outcome : uint8_t { kOk, kFailed, kUnknown };

  std::string key;
  Kind kind = Kind::kRead;
  Value value;
  int64_t start = 0;
  int64_t end = 0;
  Outcome outcome = Outcome::kOk;
  /// These two are ignored unless the outcome is kOk.
  std::optional<bool> existed;
  std::optional<Value> previous;
  std::string client;
};

/// Returns one report for each key whose operations are not linearizable. Throws std::invalid_argument if two writes
/// to a key have the same value, or an operation ends before it starts.
std::vector<std::string> find_violations(std::span<const Operation> operations);

/// Returns a line of a history file, without the newline.
std::string format_operation(const Operation& operation);

/// Throws std::invalid_argument, with the line number, for a malformed line.
std::vector<Operation> read_history(std::istream& input);

}  // namespace neap::history
