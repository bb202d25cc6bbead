#include "cli/run_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <regex>
#include <span>
#include <utility>

#include "cli/exit_code.h"
#include "cli/files.h"

namespace neap::cli {
namespace {

constexpr size_t kMaxTableBytes = size_t{32} << 20;

struct TableRecord {
  size_t line_number = 0;
  std::vector<std::string> fields{""};
};

[[noreturn]] void refuse_table(const std::filesystem::path& path, const std::string& reason) {
  throw CommandError(ExitCode::kUsage, fmt::format("{}: {}", path.string(), reason));
}

/// Quoting is that of RFC 4180. A quote within an unquoted field is text.
std::vector<TableRecord> parse_records(const std::filesystem::path& path, std::string_view text, char delimiter) {
  std::vector<TableRecord> records{{1}};
  size_t line_number = 1;
  bool is_quoted = false;
  bool is_field_start = true;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    const char character = text[offset];
    line_number += character == '\n' ? 1 : 0;
    const bool was_field_start =
        std::exchange(is_field_start, !is_quoted && (character == delimiter || character == '\n'));
    if (is_quoted && text.substr(offset, 2) == "\"\"") {
      records.back().fields.back() += text[++offset];
    } else if (character == '"' && (is_quoted || was_field_start)) {
      is_quoted = !is_quoted;
    } else if (!is_field_start) {
      records.back().fields.back() += character;
    } else if (character == '\n') {
      records.push_back({line_number});
    } else {
      records.back().fields.emplace_back();
    }
  }
  if (is_quoted) {
    refuse_table(path, fmt::format("a quote in line {} does not end", records.back().line_number));
  }
  std::erase_if(records,
                [](const TableRecord& record) { return std::ranges::all_of(record.fields, &std::string::empty); });
  return records;
}

std::vector<TableRecord> read_records(const std::filesystem::path& path) {
  const std::string content = absl::StrReplaceAll(read_file(path, kMaxTableBytes), {{"\r\n", "\n"}, {"\r", "\n"}});
  if (content.find('\0') != std::string::npos) {
    refuse_table(path, "it has NUL bytes, as UTF-16 text or a workbook has; save it as CSV in UTF-8");
  }
  const std::string_view text = std::string_view(content).substr(content.starts_with("\xef\xbb\xbf") ? 3 : 0);
  std::vector<TableRecord> records;
  for (const char delimiter : {',', ';', '\t'}) {
    std::vector<TableRecord> candidate = parse_records(path, text, delimiter);
    if (records.empty() || (!candidate.empty() && candidate[0].fields.size() > records[0].fields.size())) {
      records = std::move(candidate);
    }
  }
  if (records.size() < 2) {
    refuse_table(path, "expected a header and at least one row");
  }
  for (const TableRecord& record : records) {
    if (record.fields.size() != records[0].fields.size()) {
      refuse_table(path, fmt::format("line {} has {} fields, and the header has {}", record.line_number,
                                     record.fields.size(), records[0].fields.size()));
    }
  }
  return records;
}

}  // namespace

std::vector<std::vector<std::string>> expand_arguments(const std::filesystem::path& csv_path,
                                                       const std::vector<std::string>& arguments) {
  const std::vector<TableRecord> records = read_records(csv_path);
  std::vector<std::string> names = records[0].fields;
  std::ranges::for_each(names, [](std::string& name) { absl::StripAsciiWhitespace(&name); });

  // Each argument alternates between text and a column's index.
  std::vector<std::vector<std::pair<std::string, std::optional<size_t>>>> templates;
  const std::regex placeholder(R"(\{\{([^{}]{1,200})\}\}|\{([^{}]{1,200})\})");
  for (const std::string& argument : arguments) {
    auto& pieces = templates.emplace_back();
    auto rest = argument.cbegin();
    for (std::smatch match; std::regex_search(rest, argument.cend(), match, placeholder); rest = match[0].second) {
      const std::string name = match[2];
      const auto column_count = match[2].matched ? std::ranges::count(names, name) : 0;
      if (column_count > 1 || (column_count == 0 && std::regex_match(name, std::regex(R"([A-Za-z_]\w*)")))) {
        refuse_table(csv_path,
                     fmt::format("{} columns are named '{}' in the header '{}'; for the text {{{}}}, write {{{{{}}}}}",
                                 column_count, name, fmt::join(names, ","), name, name));
      }
      if (column_count == 1) {
        pieces.emplace_back(match.prefix(), std::ranges::find(names, name) - names.begin());
      } else {
        pieces.emplace_back(match.prefix().str() + "{" + match.str(1) + name + "}", std::nullopt);
      }
    }
    pieces.emplace_back(std::string(rest, argument.cend()), std::nullopt);
  }

  std::vector<std::vector<std::string>> rows;
  for (const TableRecord& record : std::span(records).subspan(1)) {
    std::vector<std::string>& row = rows.emplace_back();
    for (const auto& pieces : templates) {
      std::string& argument = row.emplace_back();
      for (const auto& [text, column] : pieces) {
        argument.append(text).append(column ? record.fields[*column] : "");
      }
    }
  }
  return rows;
}

}  // namespace neap::cli
