// The DataEraser of a host. See journal/decisions/purge.md.
#pragma once

#include <cstdint>
#include <memory>

#include "replication/copy/copy_receiver.h"
#include "replication/data_eraser.h"
#include "replication/replicas/replica_set.h"
#include "storage/extent_store.h"

namespace nyala::replication {

class HostEraser final : public DataEraser {
 public:
  HostEraser(ReplicaSet& replicas, const CopyReceiver& copy_receiver,
             storage::ExtentStore& extent_store)
      : replicas_(replicas), copy_receiver_(copy_receiver), extent_store_(extent_store) {}

  std::unique_ptr<Erasure> StartErasure() override;
  uint64_t CountStartedDownloads() const override {
    return copy_receiver_.started_download_count();
  }
  bool HasRunningDownloadBefore(uint64_t download_number) const override {
    return copy_receiver_.GetOldestRunningDownload() < download_number;
  }

 private:
  ReplicaSet& replicas_;
  const CopyReceiver& copy_receiver_;
  storage::ExtentStore& extent_store_;
};

}  // namespace nyala::replication
