#include "simulation/checkers/linearizability.h"

#include "absl/strings/str_format.h"

namespace nyala::simulation {
namespace {

std::string FormatTime(Duration time) {
  if (time == Duration::min() || time == Duration::max()) return "*";
  return absl::StrFormat("%.6f", std::chrono::duration<double>(time).count());
}

}  // namespace

std::string FormatConstraints(const OrderConstraints& constraints) {
  std::string text = absl::StrCat("[", FormatTime(constraints.start_time), ", ",
                                  FormatTime(constraints.end_time), "]");
  if (constraints.is_outcome_unknown) absl::StrAppend(&text, " outcome unknown");
  if (constraints.write_timestamp) {
    absl::StrAppend(&text, " timestamp=", *constraints.write_timestamp);
  }
  if (constraints.snapshot_timestamp) {
    absl::StrAppend(&text, " snapshot=", *constraints.snapshot_timestamp);
  }
  if (constraints.sequence_id != 0) {
    absl::StrAppend(&text, " writer=", constraints.sequence_id, "#", constraints.sequence_number);
  }
  return text;
}

}  // namespace nyala::simulation
