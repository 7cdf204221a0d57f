// What this program can read and send. See docs/upgrades.md.
#pragma once

#include <cstdint>

#include "absl/status/status.h"
#include "absl/strings/str_cat.h"

namespace nyala {

// Each level adds stored formats or messages to those of the level before. A server uses them only
// once its cluster has reached the level, which requires that every server supports it.
using FeatureLevel = uint32_t;

inline constexpr FeatureLevel kInitialFeatureLevel = 1;
// Bucket counts per range, rolling ranges, and changes of the history retention.
inline constexpr FeatureLevel kRangeOptionsFeatureLevel = 2;
// The formats and messages of release 0.4.0, which docs/upgrades.md lists.
inline constexpr FeatureLevel kFencingFeatureLevel = 3;
// The formats and messages of release 0.5.0, likewise.
inline constexpr FeatureLevel kRelease05FeatureLevel = 4;
// The formats and messages of release 0.6.0, likewise.
inline constexpr FeatureLevel kRelease06FeatureLevel = 5;
inline constexpr FeatureLevel kLatestFeatureLevel = kRelease06FeatureLevel;

// The levels at which a program can work.
struct FeatureLevelRange {
  bool Overlaps(const FeatureLevelRange& other) const {
    return min <= other.max && other.min <= max;
  }

  FeatureLevel min = 0;
  FeatureLevel max = 0;
};

struct Release {
  const char* version = "";
  FeatureLevelRange feature_levels;
};

// Alone in its object file, so that the upgrade test can link a server with another definition.
Release GetRelease();

// Fails if `release` is too old for a cluster at `level`.
inline absl::Status CheckFeatureLevel(FeatureLevel level, const Release& release) {
  if (level <= release.feature_levels.max) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("the cluster has feature level ", level, ", but release ", release.version,
                   " supports at most level ", release.feature_levels.max,
                   "; run the release whose upgrade was finalized, or a later one"));
}

// Fails if a cluster at `level` lacks `features`, a plural noun. Level 0 is that of a new cluster.
inline absl::Status CheckClusterLevel(FeatureLevel level, FeatureLevel needed_level,
                                      const char* features) {
  if (level >= needed_level) return absl::OkStatus();
  if (level == 0) return absl::UnavailableError("the cluster has no feature level yet");
  return absl::FailedPreconditionError(
      absl::StrCat(features, " need feature level ", needed_level, ", but the cluster is at level ",
                   level, "; upgrade every server, and run `nyala cluster finalize-upgrade`"));
}

}  // namespace nyala
