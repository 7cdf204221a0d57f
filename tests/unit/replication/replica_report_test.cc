#include "replication/replica_report.h"

#include <gtest/gtest.h>

namespace nyala::replication {
namespace {

// Each bit of `field_mask` sets one group of fields.
proto::ReplicaStatus MakeStatus(uint64_t field_mask) {
  proto::ReplicaStatus status;
  status.set_tablet_id(1000 * field_mask + 2);
  if ((field_mask & 1) != 0) {
    proto::Configuration& configuration = *status.mutable_committed_configuration();
    configuration.set_index(field_mask);
    configuration.set_is_repair(true);
    configuration.set_replaced_server_id(UINT64_MAX);
    configuration.add_members()->set_server_id(UINT64_MAX);
    proto::Member& learner = *configuration.add_members();
    learner.set_server_id(field_mask);
    learner.set_added_index(field_mask);
    learner.set_role(proto::Member::LEARNER);
  }
  if ((field_mask & 2) != 0) {
    status.set_is_leader(true);
    status.set_term(7);
    status.set_data_bytes(UINT64_MAX);
  }
  if ((field_mask & 4) != 0) status.set_failed_voter_id(5);
  if ((field_mask & 8) != 0) status.set_added_index(9);
  return status;
}

// A missing configuration equals an empty one.
std::string SerializeStatus(proto::ReplicaStatus status) {
  status.mutable_committed_configuration();
  return status.SerializeAsString();
}

TEST(ReplicaReportTest, KeepsEveryCombinationOfFieldsAndRefusesEveryTruncation) {
  constexpr uint64_t kMaskCount = 16;
  ReplicaReportWriter writer;
  for (uint64_t mask = 0; mask < kMaskCount; ++mask) writer.AddStatus(MakeStatus(mask));
  const std::string bytes = writer.Finish();

  ReplicaReportReader reader(bytes);
  for (uint64_t mask = 0; mask < kMaskCount; ++mask) {
    const proto::ReplicaStatus* status = reader.ReadStatus();
    ASSERT_NE(status, nullptr);
    EXPECT_EQ(SerializeStatus(*status), SerializeStatus(MakeStatus(mask))) << mask;
  }
  EXPECT_EQ(reader.ReadStatus(), nullptr);
  EXPECT_TRUE(reader.ok());

  for (size_t size = 1; size < bytes.size(); ++size) {
    ReplicaReportReader truncated(std::string_view(bytes).substr(0, size));
    while (truncated.ReadStatus() != nullptr) {
    }
    EXPECT_FALSE(truncated.ok()) << size;
  }
}

}  // namespace
}  // namespace nyala::replication
