// Divides what client traffic leaves of a server among its background work. See
// journal/decisions/scheduler.md.
#pragma once

#include <cstddef>
#include <memory>

#include "runtime/runtime.h"

namespace nyala {

// Liveness, elections, client writes, point reads and flushes are the foreground. They use the
// Executor directly, and so never wait in these queues.
enum class SchedulingGroup {
  kLookup,        // A master's answers to reads of the catalog.
  kControl,       // Reports, DDL, and the creation and deletion of replicas.
  kScan,          // Scans and aggregations.
  kRepair,        // Copies for repair and rebalancing, and catch-up.
  kCompaction,    // Merges and relocations of segments.
  kVerification,  // Checksum checks.
  kScrub,         // The search for damaged extents, which never ends.
};

// What the background work of all groups, and flushes, use at a paced byte rate.
enum class PacedResource {
  kDiskReads,
  kDiskWrites,
  kPeerLinks,
  kFlushWrites,  // Count against the rate of kDiskWrites, but wait only for each other.
};

enum class DiskContention {
  kNone,
  kSlowSyncs,           // The log is being written, and one of its recent syncs was slow.
  kSlowSyncsAndCopies,  // SchedulingGroup::kRepair is using workers too.
};

// Each group has a guaranteed share of the loop and of the workers, and so of CPU and disk. It gets
// more for as long as that does not delay the foreground. Used on the loop, except where noted.
// Like those of the Executor, queued tasks are destroyed before the components that posted them.
class Scheduler {
 public:
  static std::unique_ptr<Scheduler> Create(const Clock& clock, Executor& executor,
                                           Metrics& metrics);

  virtual ~Scheduler() = default;

  // Runs `task` on the loop, after the group's earlier tasks and never inside this call. All groups
  // together get a time slice of 1 to 4 ms in each loop iteration.
  virtual void Post(SchedulingGroup group, Task task) = 0;

  // Whether the time slice has ended. A long task of Post() polls this, and posts its remainder.
  virtual bool ShouldYield() const = 0;

  // Like Executor::RunOnWorker(), once the group's worker limit allows it. Work starts in order.
  virtual void RunOnWorker(SchedulingGroup group, Task work, Task on_done) = 0;

  // The number of the group's tasks and pieces of work that have not started. Whoever queues work
  // for a remote caller bounds this, and refuses further calls.
  virtual size_t GetQueueLength(SchedulingGroup group) const = 0;

  // The mean number of workers that the group may keep busy. Below 1, its work alternates with
  // pauses.
  virtual double GetWorkerLimit(SchedulingGroup group) = 0;

  // Raises the lower bound of the worker limit above the group's own, for a backlog that will stall
  // the foreground. Each call replaces the last.
  virtual void SetMinWorkerLimit(SchedulingGroup group, double worker_limit) = 0;

  // Returns the time at which a background transfer of `byte_count` bytes may start. Thread-safe.
  virtual MonotonicTime ReserveBytes(PacedResource resource, uint64_t byte_count) = 0;

  virtual uint64_t GetBytesPerSecond(PacedResource resource) = 0;

  // Blocks the calling worker until the time of ReserveBytes().
  virtual void WaitForBytes(PacedResource resource, uint64_t byte_count) = 0;

  // The worker limits follow `latency`, which is measured on the loop, and so includes the queues
  // of the CPUs and of the loop itself. The disk's rates follow the part in the file system.
  virtual void RecordLogSync(Duration latency, Duration disk_latency, uint64_t byte_count) = 0;

  virtual void RecordLogSyncStart() = 0;

  // The time for which recent log syncs have waited behind other requests to the disk.
  virtual Duration GetLogQueueingDelay() = 0;

  // Disk transfers other than flushes yield to a log whose syncs queue. This multiplies the rate
  // that they keep, for a backlog that will slow the foreground. Each call replaces the last.
  virtual void SetDiskUrgencyFactor(double factor) = 0;

  virtual DiskContention GetDiskContention() const = 0;

  // The rate of PacedResource::kPeerLinks follows this latency.
  virtual void RecordPeerRoundTrip(Duration latency) = 0;

  // For the owner of the executor, once that has stopped. Destroys the queued tasks.
  virtual void Reset() = 0;
};

}  // namespace nyala
