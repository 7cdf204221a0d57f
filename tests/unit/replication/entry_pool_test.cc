// Which entries a forced recovery takes from damaged logs.
#include "replication/log/entry_pool.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "replication/entry_coding.h"
#include "replication/recovery/salvaged_entry_transfer.h"

namespace nyala::replication {
namespace {

using testing::ElementsAre;

// The checkpoint has index 1 and term 1, and the entries follow it.
RecoveredReplica MakeReplica(const std::vector<uint64_t>& terms, LogIndex commit_index) {
  RecoveredReplica replica{
      .checkpoint = proto::Checkpoint(), .commit_index = commit_index, .first_index = 2};
  replica.checkpoint->set_index(1);
  replica.checkpoint->set_index_term(1);
  for (const uint64_t term : terms) replica.entries.push_back({.term = Term(term)});
  return replica;
}

void AddEntry(EntryPool& pool, EntryId id, raft::EntryType type = raft::EntryType::kCommand,
              std::string_view payload = "") {
  pool.AddRecord({.index = id.index,
                  .term = Term(id.term),
                  .kind = EncodeEntryKind({.type = type}),
                  .payload = payload});
}

std::vector<uint64_t> ListExtendedTerms(const EntryPool& pool, RecoveredReplica replica) {
  pool.ExtendLog(replica);
  std::vector<uint64_t> terms;
  terms.reserve(replica.entries.size());
  for (const raft::Entry& entry : replica.entries) terms.push_back(entry.term.value());
  return terms;
}

TEST(EntryPoolTest, LogEndsBeforeTheFirstEntryThatNoDiskHas) {
  EntryPool pool;
  for (const LogIndex index : {3, 4, 6}) AddEntry(pool, {1, index});
  EXPECT_THAT(ListExtendedTerms(pool, MakeReplica({1}, 1)), ElementsAre(1, 1, 1));
}

TEST(EntryPoolTest, FirstEntryOfATermNeedsItsPreviousTerm) {
  EntryPool pool;
  AddEntry(pool, {3, 3}, raft::EntryType::kNoOp);
  AddEntry(pool, {3, 4});
  EXPECT_THAT(ListExtendedTerms(pool, MakeReplica({1}, 1)), ElementsAre(1));
  pool.AddPreviousTerm({3, 3}, 1);
  EXPECT_THAT(ListExtendedTerms(pool, MakeReplica({1}, 1)), ElementsAre(1, 3, 3));
  EXPECT_THAT(ListExtendedTerms(pool, MakeReplica({1, 2, 2, 2}, 1)), ElementsAre(1, 3, 3));
  EXPECT_THAT(ListExtendedTerms(pool, MakeReplica({1, 4}, 1)), ElementsAre(1, 4));
}

TEST(EntryPoolTest, EntriesThatLostRecordsReplacedAreRemoved) {
  EntryPool pool;
  AddEntry(pool, {2, 6});
  EXPECT_THAT(ListExtendedTerms(pool, MakeReplica({1, 1, 1, 1}, 2)), ElementsAre(1));
  pool.AddPreviousTerm({2, 4}, 1);
  EXPECT_THAT(ListExtendedTerms(pool, MakeReplica({1, 1, 1, 1}, 2)), ElementsAre(1, 1));
}

TEST(EntryPoolTest, ResponseIsLimitedInSize) {
  EntryPoolMap pools;
  const std::string payload(33 * kMiB, 'x');
  for (const LogIndex index : {2, 3, 4}) {
    AddEntry(pools[TabletId(1)], {1, index}, raft::EntryType::kCommand, payload);
  }
  const proto::ReadSalvagedEntriesResponse response = EncodeSalvagedEntries(pools);
  EXPECT_EQ(response.entries_size(), 2);
  EXPECT_TRUE(response.has_more());
}

}  // namespace
}  // namespace nyala::replication
