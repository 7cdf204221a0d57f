#include "daemon/prometheus_text.h"

#include <vector>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"
#include "daemon/process_usage.h"

namespace nyala::daemon {
namespace {

constexpr char kDescriptionTable[] =
#include "metric_descriptions.tsv.inc"
    ;

struct Description {
  absl::string_view role;
  absl::string_view help;
};

const std::map<absl::string_view, Description>& GetDescriptions() {
  static const auto kDescriptions = [] {
    std::map<absl::string_view, Description> descriptions;
    for (const absl::string_view line : absl::StrSplit(kDescriptionTable, '\n')) {
      const std::vector<absl::string_view> fields = absl::StrSplit(line, '\t');
      if (fields.size() == 3) descriptions[fields[0]] = {fields[1], fields[2]};
    }
    return descriptions;
  }();
  return kDescriptions;
}

// A Metric holds an integer, so it counts time in smaller units than Prometheus's convention.
std::pair<std::string, double> ConvertToSeconds(std::string name, int64_t value) {
  using Unit = std::pair<std::string_view, double>;
  for (const auto& [unit, count_per_second] :
       {Unit("_microseconds", 1e6), Unit("_milliseconds", 1e3)}) {
    if (const size_t index = name.find(unit); index < name.find('{')) {
      return {name.replace(index, unit.size(), "_seconds"),
              static_cast<double>(value) / count_per_second};
    }
  }
  return {std::move(name), static_cast<double>(value)};
}

class TextWriter {
 public:
  // Does nothing if `family` is the current one.
  void StartFamily(const std::string& family, const char* type) {
    if (family == family_) return;
    family_ = family;
    if (const auto entry = GetDescriptions().find(family); entry != GetDescriptions().end()) {
      absl::StrAppend(&text_, "# HELP nyala_", family, " ", entry->second.help, "\n");
    }
    absl::StrAppend(&text_, "# TYPE nyala_", family, " ", type, "\n");
  }

  void AppendSample(const std::string& name, double value) {
    absl::StrAppendFormat(&text_, "nyala_%s %.15g\n", name, value);
  }

  void AppendCounterOrGauge(const std::string& name, auto value) {
    const std::string family = name.substr(0, name.find('{'));
    StartFamily(family, family.ends_with("_total") ? "counter" : "gauge");
    AppendSample(name, static_cast<double>(value));
  }

  const std::string& text() const { return text_; }

 private:
  std::string family_;
  std::string text_;
};

}  // namespace

std::string FormatMetrics(const MetricValues& values, const std::string& role) {
  std::map<std::string, double> samples;
  for (const auto& [name, value] : values) samples.insert(ConvertToSeconds(name, value));
  for (const auto& [family, description] : GetDescriptions()) {
    if (absl::EndsWith(family, "_total") &&
        (description.role == role || (description.role == "all" && role != "replicator"))) {
      samples.try_emplace(std::string(family), 0);
    }
  }
  TextWriter writer;
  for (const auto& [name, value] : samples) writer.AppendCounterOrGauge(name, value);
  return writer.text();
}

std::string FormatHistograms(const std::map<std::string, const Histogram*>& histograms) {
  TextWriter writer;
  for (const auto& [name, histogram] : histograms) {
    const std::string family = name.substr(0, name.find('{'));
    const std::string labels = name.substr(family.size());
    const std::string open_labels =
        labels.empty() ? "{" : labels.substr(0, labels.size() - 1) + ",";
    writer.StartFamily(family, "histogram");
    const std::vector<uint64_t> counts = histogram->GetCounts();
    double total_count = 0;
    for (size_t index = 0; index < counts.size(); ++index) {
      total_count += static_cast<double>(counts[index]);
      const std::string bound =
          index + 1 < counts.size() ? absl::StrCat(Histogram::GetUpperBoundSeconds(index)) : "+Inf";
      writer.AppendSample(absl::StrCat(family, "_bucket", open_labels, "le=\"", bound, "\"}"),
                          total_count);
    }
    writer.AppendSample(absl::StrCat(family, "_sum", labels), ToSeconds(histogram->GetSum()));
    writer.AppendSample(absl::StrCat(family, "_count", labels), total_count);
  }
  return writer.text();
}

std::string FormatProcessMetrics(uint64_t start_wall_time_nanos) {
  TextWriter writer;
  writer.AppendCounterOrGauge("process_cpu_seconds_total", ToSeconds(GetCpuUsage().cpu_time));
  writer.AppendCounterOrGauge("process_open_fds", GetOpenDescriptorCount());
  writer.AppendCounterOrGauge("process_resident_memory_bytes", GetResidentBytes());
  writer.AppendCounterOrGauge("process_start_time_seconds",
                              ToSeconds(Duration(start_wall_time_nanos)));
  writer.AppendCounterOrGauge("process_threads", GetThreadCount());
  return writer.text();
}

}  // namespace nyala::daemon
