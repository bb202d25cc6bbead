#include <gtest/gtest.h>

#include "catalog/event_history.h"
#include "execution/lineage/lineage_records.h"
#include "execution/lineage/parked_envelopes.h"
#include "membership/site_record.h"
#include "platform/real/lmdb_store.h"
#include "replication/replica_store.h"
#include "shard_records.h"
#include "site/leave_reporter.h"

namespace neap::formats {
namespace {

constexpr uint32_t kReleasedVersion = 9;

TypeSamples build_record_samples() {
  TypeSamples types = build_shard_record_samples();
  types.add_decoded_type<ProcessId>("ProcessId");
  types.add_decoded_type<replication::Closure>("ReplicaClosure");
  types.add_decoded_type<std::optional<replication::LogPosition>>("ReplicaPosition");
  types.add_decoded_type<replication::Record>("ReplicaRecord");
  types.add_decoded_type<replication::LoanId>("LoanId");
  types.add_decoded_type<replication::StoredLoan>("StoredLoan");
  types.add_decoded_type<SiteRecord>("SiteRecord");
  types.add_decoded_type<ViewReceipt>("ViewReceipt");
  types.add_decoded_type<DiskProvenance>("DiskProvenance");
  types.add_decoded_type<LeaveReporter::Leave>("SiteLeave");
  types.add_decoded_type<EventHistory::RecoveryRecord>("EventHistoryRecovery");
  types.add_decoded_type<catalog::ProgramTiming>("EventHistoryTiming");
  types.add_decoded_type<catalog::UsageInterval>("UsageInterval");
  types.add_decoded_type<UsageHistory::SiteHour>("UsageSiteHour");
  types.add_decoded_type<EnvelopeStub>("EnvelopeStub");
  types.add_decoded_type<ParkedEnvelopes::Entry>("ParkedEnvelope");
  return types;
}

/// Returns the key and the value that LMDB holds for one record.
std::string build_lmdb_sample() {
  const std::filesystem::path directory = fmt::format("{}neap-formats-{}", testing::TempDir(), ::getpid());
  LmdbStore store(directory);
  const Message message{Buffer::copy_from(std::string("header")), {Buffer::copy_from(std::string("attachment"))}};
  store.commit_mutations({{.key = "key", .value = message}});
  std::filesystem::remove_all(directory);
  MDB_txn* transaction = nullptr;
  MDB_dbi database = 0;
  MDB_cursor* cursor = nullptr;
  MDB_val key{};
  MDB_val value{};
  EXPECT_EQ(mdb_txn_begin(store.environment_.get(), nullptr, 0, &transaction), MDB_SUCCESS);
  EXPECT_EQ(mdb_dbi_open(transaction, nullptr, 0, &database), MDB_SUCCESS);
  EXPECT_EQ(mdb_cursor_open(transaction, database, &cursor), MDB_SUCCESS);
  EXPECT_EQ(mdb_cursor_get(cursor, &key, &value, MDB_FIRST), MDB_SUCCESS);
  std::string sample = format_hex({static_cast<char*>(key.mv_data), key.mv_size}) + " " +
                       format_hex({static_cast<char*>(value.mv_data), value.mv_size});
  mdb_txn_abort(transaction);
  return sample;
}

TEST(DiskFormat, MatchesTheGoldenFileOfItsVersion) {
  Samples samples = build_record_samples().samples;
  samples["lmdb:record"] = build_lmdb_sample();
  expect_golden_samples({"disk", kDiskFormatVersion, kReleasedVersion}, samples);
}

/// Returns an empty string if `sample_name` is not that of a type's sample.
std::string get_type_name(const std::string& sample_name) {
  constexpr std::string_view kPrefix = "type:";
  return sample_name.starts_with(kPrefix) ? sample_name.substr(0, sample_name.find('.')).substr(kPrefix.size()) : "";
}

TEST(DiskFormat, DecodesTheRecordsOfEveryReleasedVersion) {
  const auto decoders = build_record_samples().decoders;
  for (uint32_t version = kOldestDiskFormatVersion; version <= kReleasedVersion; ++version) {
    for (const auto& [name, hex] : read_golden_file("disk", version)) {
      // An upgrade drops the lineage of unfinished programs unread.
      if (const std::string type_name = get_type_name(name); !type_name.empty() && type_name != "LoggedTask") {
        EXPECT_NO_THROW(decoders.at(type_name)({Buffer::copy_from(parse_hex(hex))}))
            << name << " of version " << version << " is unreadable. Store new data under a new key, or keep the old "
            << "type for old records and register it as " << type_name << ".";
      }
    }
  }
}

}  // namespace
}  // namespace neap::formats
