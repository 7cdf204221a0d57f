// The rules of witnessing that need no I/O.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "base/witness_quorum.h"
#include "base/witness_selection.h"
#include "raft/straggler_tracker.h"
#include "replication/proto_conversion.h"
#include "replication/witness/witness_record.h"

namespace nyala::replication {
namespace {

using testing::ElementsAre;

// The first `same_role_count` witnesses have the server's role.
std::vector<WitnessState> MakeStates(size_t count, size_t same_role_count, unsigned answer_mask) {
  std::vector<WitnessState> states(count);
  for (size_t index = 0; index < count; ++index) {
    states[index] = {.answered_offset = answer_mask >> index & 1U,
                     .has_same_role = index < same_role_count};
  }
  return states;
}

TEST(WitnessQuorumTest, NoQuorumIsDisjointFromAConfirmationQuorum) {
  for (size_t count = 1; count <= kMaxWitnessCount; ++count) {
    for (size_t same_role_count = 0; same_role_count <= count; ++same_role_count) {
      for (unsigned mask = 0; mask < 1U << count; ++mask) {
        if (!HasConfirmationQuorum(MakeStates(count, same_role_count, mask))) continue;
        const std::vector<WitnessState> others = MakeStates(count, same_role_count, ~mask);
        EXPECT_EQ(GetWitnessedOffset(others), 0);
        EXPECT_FALSE(HasConfirmationQuorum(others));
      }
    }
  }
}

TEST(WitnessQuorumTest, ThreeOrMoreWitnessesNeedNoParticularOne) {
  for (size_t count = 3; count <= kMaxWitnessCount; ++count) {
    for (size_t same_role_count = 0; same_role_count <= count; ++same_role_count) {
      for (size_t missing_index = 0; missing_index < count; ++missing_index) {
        const auto states = MakeStates(count, same_role_count, ~(1U << missing_index));
        EXPECT_TRUE(HasConfirmationQuorum(states));
        EXPECT_EQ(GetWitnessedOffset(states), 1);
      }
    }
  }
}

TEST(WitnessQuorumTest, OnlyAnOperatorWaivesAMajority) {
  std::vector<WitnessState> states = MakeStates(5, 5, 0b00011);
  for (size_t index = 2; index < 5; ++index) states[index].is_replaced = true;
  EXPECT_FALSE(HasConfirmationQuorum(states));
  for (size_t index = 2; index < 5; ++index) states[index].is_declared_lost = true;
  EXPECT_TRUE(HasConfirmationQuorum(states));
  states[0].answered_offset = 0;
  EXPECT_FALSE(HasConfirmationQuorum(states));
}

TEST(WitnessQuorumTest, PositionNeedsHalfOfTheWitnessesThatAreNotBanned) {
  std::vector<WitnessState> states = MakeStates(5, 5, 0b00011);
  for (const size_t index : {3, 4}) states[index].is_declared_lost = true;
  EXPECT_EQ(GetWitnessedOffset(states), 0);
  for (const size_t index : {3, 4}) states[index].is_banned = true;
  EXPECT_EQ(GetWitnessedOffset(states), 1);
  EXPECT_FALSE(HasConfirmationQuorum(states));
}

proto::BootHistory MakeHistory(const std::vector<std::pair<uint64_t, uint64_t>>& positions,
                               uint32_t confirmed_boot_count) {
  proto::BootHistory history;
  for (const auto& [boot_id, offset] : positions) {
    *history.add_positions() = MakeLogPosition(boot_id, offset);
  }
  history.set_confirmed_boot_count(confirmed_boot_count);
  return history;
}

TEST(WitnessRecordTest, OnlyABootConfirmedAfterTheLossOverridesARecord) {
  using enum HistoryRelation;
  const proto::WitnessRecord record = MakeWitnessRecord(9, MakeHistory({{1, 10}, {2, 20}}, 1));
  EXPECT_EQ(CompareHistory(MakeHistory({{1, 10}, {2, 15}}, 2), record), kContainsRecord);
  EXPECT_EQ(CompareHistory(MakeHistory({{1, 10}, {2, 20}, {3, 30}}, 2), record), kContainsRecord);
  EXPECT_EQ(CompareHistory(MakeHistory({{1, 10}, {2, 19}, {3, 30}}, 2), record), kLacksRecord);
  EXPECT_EQ(CompareHistory(MakeHistory({{1, 10}, {3, 30}}, 1), record), kLacksRecord);
  EXPECT_EQ(CompareHistory(MakeHistory({{1, 99}}, 1), record), kLacksRecord);
  EXPECT_EQ(CompareHistory(MakeHistory({{1, 10}, {2, 19}, {3, 30}}, 3), record), kOverridesRecord);
  EXPECT_EQ(CompareHistory(MakeHistory({{1, 10}, {3, 30}, {4, 40}}, 2), record), kOverridesRecord);
}

// For a tablet server at "a:1" in location "x". Returns addresses, in the order of `candidates`.
std::vector<std::string> SelectAddresses(std::vector<WitnessCandidate> candidates,
                                         const std::vector<std::string>& peer_addresses = {}) {
  uint64_t last_id = 0;
  for (WitnessCandidate& candidate : candidates) candidate.server_id = ServerId(++last_id);
  std::vector<std::string> addresses;
  for (const WitnessCandidate& witness :
       SelectWitnesses({.address = "a:1", .location = "x"}, candidates, peer_addresses)) {
    addresses.push_back(witness.address);
  }
  return addresses;
}

TEST(WitnessSelectionTest, TakesOneProcessOfEachOtherMachineAndPrefersItsOwnRole) {
  EXPECT_THAT(SelectAddresses({{.address = "a:2"},
                               {.address = "a:3", .is_master = true},
                               {.address = "b:3", .is_master = true},
                               {.address = "b:1"},
                               {.address = "b:2"},
                               {.address = "c:3", .is_master = true}}),
              ElementsAre("b:1", "c:3"));
  EXPECT_THAT(SelectAddresses({{.address = "a:2"}, {.address = "a:3"}}), ElementsAre("a:2", "a:3"));
}

TEST(WitnessSelectionTest, TakesTwoProcessesOfEachOfTwoOtherMachines) {
  std::vector<WitnessCandidate> candidates = {{.address = "b:3", .is_master = true},
                                              {.address = "b:1"},
                                              {.address = "b:2"},
                                              {.address = "c:3", .is_master = true},
                                              {.address = "c:1"}};
  EXPECT_THAT(SelectAddresses(candidates), ElementsAre("b:1", "b:2", "c:3", "c:1"));
  candidates.push_back({.address = "d:1"});
  EXPECT_THAT(SelectAddresses(candidates), ElementsAre("b:1", "c:1", "d:1"));
  // Every quorum would need one of the two tablet servers, which share a machine.
  candidates = {{.address = "b:1"},
                {.address = "b:2"},
                {.address = "c:3", .is_master = true},
                {.address = "c:4", .is_master = true}};
  EXPECT_THAT(SelectAddresses(candidates), ElementsAre("b:1", "c:3"));
  candidates.push_back({.address = "b:3", .is_master = true});
  EXPECT_THAT(SelectAddresses(candidates), ElementsAre("b:1", "c:3", "c:4", "b:3"));
}

TEST(WitnessSelectionTest, KeepsASilentSecondWitnessForAMinuteIfItsMachineHasTwoOfTheSameRole) {
  std::vector<WitnessCandidate> candidates = {
      {.address = "b:1", .is_witness = true, .failure_duration = 10s},
      {.address = "b:2", .is_witness = true, .failure_duration = 10s},
      {.address = "c:1", .is_witness = true},
      {.address = "c:2", .is_witness = true}};
  EXPECT_THAT(SelectAddresses(candidates, {"b:1"}), ElementsAre("b:1", "b:2", "c:1", "c:2"));
  candidates[1].is_master = true;
  EXPECT_THAT(SelectAddresses(candidates, {"b:1"}), ElementsAre("b:1", "c:1"));
  candidates[1].is_master = false;
  candidates[0].failure_duration = candidates[1].failure_duration = 1h;
  EXPECT_THAT(SelectAddresses(candidates, {"b:1"}), ElementsAre("b:1", "c:1"));
}

TEST(WitnessSelectionTest, KeepsAMinorityInEachOfThreeLocations) {
  std::vector<WitnessCandidate> candidates;
  for (const char* location : {"x", "y", "z"}) {
    for (const char* suffix : {"1:1", "2:1", "3:1"}) {
      candidates.push_back({.address = std::string(location) + suffix, .location = location});
    }
  }
  EXPECT_THAT(SelectAddresses(candidates), ElementsAre("x1:1", "y1:1", "y2:1", "z1:1", "z2:1"));
}

TEST(WitnessSelectionTest, TakesNoThirdWitnessInAnotherLocationUnlessItHasOnlyTwo) {
  std::vector<WitnessCandidate> candidates = {{.address = "y1:1", .location = "y"},
                                              {.address = "y2:1", .location = "y"},
                                              {.address = "y3:1", .location = "y"},
                                              {.address = "y4:1", .location = "y"}};
  EXPECT_THAT(SelectAddresses(candidates), ElementsAre("y1:1", "y2:1", "y3:1"));
  candidates.push_back({.address = "x1:1", .location = "x"});
  candidates.push_back({.address = "x2:1", .location = "x"});
  EXPECT_THAT(SelectAddresses(candidates), ElementsAre("y1:1", "y2:1", "x1:1", "x2:1"));
}

TEST(WitnessSelectionTest, KeepsAQuorumWithoutTheMastersAndOneServerOfTheOnlyOtherLocation) {
  EXPECT_THAT(SelectAddresses({{.address = "y1:1", .location = "y"},
                               {.address = "y2:1", .location = "y"},
                               {.address = "y3:1", .location = "y"},
                               {.address = "y4:1", .location = "y"},
                               {.address = "m1:1", .is_master = true},
                               {.address = "m2:1", .is_master = true},
                               {.address = "m3:1", .is_master = true}}),
              ElementsAre("y1:1", "y2:1", "y3:1", "m1:1"));
}

TEST(WitnessSelectionTest, TakesAMasterAsTheFifthWitnessOnlyIfItsLocationIsKnown) {
  std::vector<WitnessCandidate> candidates = {{.address = "y1:1", .location = "y"},
                                              {.address = "y2:1", .location = "y"},
                                              {.address = "z1:1", .location = "z"},
                                              {.address = "x1:1", .location = "x"},
                                              {.address = "m1:1", .is_master = true}};
  EXPECT_THAT(SelectAddresses(candidates), ElementsAre("y1:1", "y2:1", "z1:1", "x1:1"));
  candidates.back().location = "y";
  candidates.push_back({.address = "m2:1", .location = "z", .is_master = true});
  EXPECT_THAT(SelectAddresses(candidates), ElementsAre("y1:1", "y2:1", "z1:1", "x1:1", "m2:1"));
}

TEST(WitnessSelectionTest, RecognizesAMachineUnderSeveralHostNames) {
  const std::vector<WitnessCandidate> selected = SelectWitnesses(
      {.address = "t1:1", .machine_id = "one"},
      {{.server_id = ServerId(1), .address = "m1:1", .machine_id = "one", .is_master = true},
       {.server_id = ServerId(2), .address = "m2:1", .machine_id = "two", .is_master = true},
       {.server_id = ServerId(3), .address = "m3:1", .machine_id = "three", .is_master = true},
       {.server_id = ServerId(4), .address = "t2:1", .machine_id = "two"},
       {.server_id = ServerId(5), .address = "t3:1", .machine_id = "three"}},
      {"t2:1", "t3:1"});
  EXPECT_THAT(selected, ElementsAre(testing::Field(&WitnessCandidate::address, "m2:1"),
                                    testing::Field(&WitnessCandidate::address, "m3:1"),
                                    testing::Field(&WitnessCandidate::address, "t2:1"),
                                    testing::Field(&WitnessCandidate::address, "t3:1")));
}

TEST(WitnessSelectionTest, TakesOneOfTheHostNamesOfEachOfThreeOtherMachines) {
  const std::vector<WitnessCandidate> selected = SelectWitnesses(
      {.address = "t1:1", .machine_id = "one"},
      {{.server_id = ServerId(1), .address = "m2:1", .machine_id = "two", .is_master = true},
       {.server_id = ServerId(2), .address = "t2:1", .machine_id = "two"},
       {.server_id = ServerId(3), .address = "t3:1", .machine_id = "three"},
       {.server_id = ServerId(4), .address = "t4:1", .machine_id = "four"}},
      {"t2:1", "t3:1"});
  EXPECT_THAT(selected, ElementsAre(testing::Field(&WitnessCandidate::address, "t2:1"),
                                    testing::Field(&WitnessCandidate::address, "t3:1"),
                                    testing::Field(&WitnessCandidate::address, "t4:1")));
}

TEST(WitnessSelectionTest, KeepsASilentWitnessOnlyWhereTooFewOthersRemain) {
  std::vector<WitnessCandidate> candidates = {
      {.address = "b:1", .is_witness = true, .failure_duration = 10s},
      {.address = "c:1"},
      {.address = "d:1"}};
  EXPECT_THAT(SelectAddresses(candidates), ElementsAre("b:1", "c:1", "d:1"));
  candidates[0].failure_duration = 1h;
  EXPECT_THAT(SelectAddresses(candidates, {"b:1"}), ElementsAre("c:1", "d:1"));
  candidates.pop_back();
  EXPECT_THAT(SelectAddresses(candidates, {"b:2"}), ElementsAre("b:1", "c:1"));
}

TEST(WitnessSelectionTest, KeepsNoMajorityOfSilentWitnessesWhoseMachineIsUnknown) {
  EXPECT_THAT(SelectAddresses({{.address = "b1:1", .is_witness = true, .failure_duration = 10s},
                               {.address = "b2:1", .is_witness = true, .failure_duration = 10s},
                               {.address = "c:1", .is_witness = true},
                               {.address = "c:2", .is_witness = true}}),
              ElementsAre("b1:1", "c:1"));
}

TEST(StragglerTrackerTest, ExpiresOnlyOpenWaitsAfterTheBoundedTimeout) {
  raft::StragglerTracker tracker;
  const MonotonicTime now;
  tracker.BeginWait(TabletId(1), now);
  tracker.EndWait(tracker.BeginWait(TabletId(2), now));
  tracker.SetTimeout(0s);
  EXPECT_EQ(tracker.GetDeadline(), now + 5ms);
  tracker.SetTimeout(1h);
  EXPECT_EQ(tracker.GetDeadline(), now + 200ms);
  tracker.SetTimeout(8ms);
  EXPECT_FALSE(tracker.TakeExpiredWait(now + 7ms).has_value());
  EXPECT_EQ(tracker.TakeExpiredWait(now + 8ms).value().tablet_id, TabletId(1));
  EXPECT_FALSE(tracker.GetDeadline().has_value());
}

TEST(StragglerTrackerTest, OneFrameOfTimelyAnswersLeavesAServerOverdue) {
  raft::StragglerTracker tracker;
  const ServerId server_id(1);
  const MonotonicTime now;
  tracker.MarkOverdue(server_id, now);
  for (int count = 0; count < 100; ++count) tracker.RecordTimelyAnswer(server_id, now + 9ms);
  EXPECT_TRUE(tracker.IsOverdue(server_id));
  tracker.RecordTimelyAnswer(server_id, now + 10ms);
  EXPECT_FALSE(tracker.IsOverdue(server_id));
}

TEST(StragglerTrackerTest, WithRoundsOneTimelyAnswerMakesAnOverdueServerAwaited) {
  raft::StragglerTracker tracker;
  const ServerId server_id(1);
  const MonotonicTime now;
  tracker.MarkOverdue(server_id, now);
  EXPECT_FALSE(tracker.IsAwaited(server_id));
  tracker.RecordTimelyAnswer(server_id, now + 1ms);
  EXPECT_FALSE(tracker.IsAwaited(server_id));
  tracker.SetTimeout(5ms, /*round_interval=*/25ms);
  EXPECT_TRUE(tracker.IsAwaited(server_id));
  tracker.MarkOverdue(server_id, now + 2ms);
  EXPECT_FALSE(tracker.IsAwaited(server_id));
}

TEST(StragglerTrackerTest, DegradedServerStaysOverdue) {
  raft::StragglerTracker tracker;
  const ServerId server_id(1);
  bool is_degraded = true;
  tracker.SetDegradationCheck([&](ServerId /*server_id*/) { return is_degraded; });
  tracker.RecordTimelyAnswer(server_id, MonotonicTime(1h));
  EXPECT_TRUE(tracker.IsOverdue(server_id));
  EXPECT_FALSE(tracker.IsAwaited(server_id));
  is_degraded = false;
  tracker.RecordTimelyAnswer(server_id, MonotonicTime(1h));
  EXPECT_FALSE(tracker.IsOverdue(server_id));
}

}  // namespace
}  // namespace nyala::replication
