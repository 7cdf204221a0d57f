// What a leader knows about the copy of one member's replica.
#pragma once

#include <cstdint>

namespace nyala::raft {

class CopyProgress {
 public:
  // The member needs entries that the leader's log no longer has.
  bool IsMissingEntries() const { return state_ == State::kNeeded || state_ == State::kRunning; }

  // Dropping entries from the leader's log would waste the copy.
  bool PinsLog() const { return state_ == State::kRunning || state_ == State::kCatchingUp; }

  void OnEntriesMissing() { state_ = PinsLog() ? State::kRunning : State::kNeeded; }
  // A corrupt member copies although it has all entries.
  void OnCopyStarted() { state_ = IsMissingEntries() ? State::kRunning : State::kNone; }
  void OnLogMatched() { state_ = PinsLog() ? State::kCatchingUp : State::kNone; }
  void OnCaughtUp() { state_ = State::kNone; }

 private:
  enum class State : uint8_t { kNone, kNeeded, kRunning, kCatchingUp };

  State state_ = State::kNone;
};

}  // namespace nyala::raft
