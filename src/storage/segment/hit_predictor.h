// Tells whether the key filters of a segment are worth their memory and their reads.
#pragma once

#include <algorithm>
#include <atomic>

namespace nyala::storage {

// Most lookups that reach a tablet's oldest segment find their key, unless they are for inserts.
// Its filters, which are most of the tablet's, then save nothing. This is a saturating counter that
// rises while three in four lookups find their key. Thread-safe; concurrent updates may be lost.
class HitPredictor {
 public:
  bool IsHitLikely() const { return LoadScore() >= kMaxScore / 2; }

  void RecordLookup(bool is_hit) const {
    const int score = LoadScore();
    const int new_score = std::clamp(score + (is_hit ? 1 : -kMissPenalty), 0, kMaxScore);
    if (new_score != score) std::atomic_ref(score_).store(new_score, std::memory_order_relaxed);
  }

 private:
  static constexpr int kMaxScore = 64;
  static constexpr int kMissPenalty = 3;

  int LoadScore() const { return std::atomic_ref(score_).load(std::memory_order_relaxed); }

  mutable int score_ = 0;
};

}  // namespace nyala::storage
