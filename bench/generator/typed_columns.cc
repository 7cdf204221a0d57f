#include "generator/typed_columns.h"

#include <array>
#include <cstdlib>

#include "absl/strings/str_cat.h"
#include "generator/random.h"

namespace nyala::bench {
namespace {

using CellVisitor = absl::FunctionRef<void(std::string_view)>;

constexpr std::array<std::string_view, 12> kPorts = {
    "Shanghai", "Singapore", "Rotterdam", "Busan",  "Los Angeles", "Antwerp",
    "Hamburg",  "Jebel Ali", "Valencia",  "Santos", "Felixstowe",  "Durban"};
constexpr std::array<std::string_view, 4> kFirmwareVersions = {"4.6.2", "4.6.1", "4.5.0", "3.9.14"};
constexpr uint64_t kCarrierCount = 200;
constexpr int64_t kFirstBookingSecond = 1'735'689'600;  // 2025-01-01.
constexpr int64_t kSecondsPerHour = 3600;
constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
constexpr int64_t kDriftPeriod = 1 << 24;  // In events of one writer.

template <typename Value>
void VisitValue(Value value, CellVisitor visit_cell) {
  visit_cell({reinterpret_cast<const char*>(&value), sizeof(value)});
}

int64_t DrawInteger(Random& random, int64_t limit) {
  return static_cast<int64_t>(random.DrawBelow(limit));
}

// Half of the results are in the first eighth of [0, limit).
uint64_t DrawSkewedIndex(Random& random, uint64_t limit) {
  const double fraction = random.DrawFraction();
  return static_cast<uint64_t>(fraction * fraction * fraction * static_cast<double>(limit));
}

// A sensor's level, plus a triangle wave, plus noise. The integers are in units of 1 / `divisor`.
struct Measurement {
  std::string_view name;
  int64_t minimum;
  int64_t level_range;
  int64_t drift_range;
  int64_t noise_range;
  double divisor;
};

constexpr std::array<Measurement, 6> kMeasurements = {{
    {"temperature", -400, 2400, 600, 10, 1e2},
    {"humidity", 300, 400, 200, 4, 1e1},
    {"pressure", 9900, 300, 100, 2, 1e1},
    {"battery_volts", 3300, 700, 100, 2, 1e3},
    {"latitude", 40'000'000, 15'000'000, 2'000'000, 500, 1e6},
    {"longitude", -5'000'000, 30'000'000, 2'000'000, 500, 1e6},
}};

void DeriveEventCells(const TypedRowSeed& seed, CellVisitor visit_cell) {
  Random sensor(seed.entity_hash);
  Random noise(seed.noise_hash);
  for (const Measurement& measurement : kMeasurements) {
    const int64_t phase = (DrawInteger(sensor, kDriftPeriod) + seed.event_index) % kDriftPeriod;
    const int64_t units =
        measurement.minimum + DrawInteger(sensor, measurement.level_range) +
        std::abs(2 * phase - kDriftPeriod) * measurement.drift_range / kDriftPeriod +
        DrawInteger(noise, measurement.noise_range);
    VisitValue(static_cast<double>(units) / measurement.divisor, visit_cell);
  }
  VisitValue(static_cast<int32_t>(DrawInteger(sensor, 30) + DrawInteger(noise, 8) - 100),
             visit_cell);
  visit_cell(kFirmwareVersions[DrawSkewedIndex(sensor, kFirmwareVersions.size())]);
}

void DeriveShipmentCells(const TypedRowSeed& seed, CellVisitor visit_cell) {
  Random shipment(seed.entity_hash);
  Random noise(seed.noise_hash);
  visit_cell(kPorts[DrawSkewedIndex(shipment, kPorts.size())]);
  visit_cell(kPorts[shipment.DrawBelow(kPorts.size())]);
  const auto piece_count = static_cast<int32_t>(1 + DrawSkewedIndex(shipment, 400));
  const int64_t hectograms = piece_count * (10 + DrawInteger(shipment, 600));
  VisitValue(piece_count, visit_cell);
  VisitValue(static_cast<double>(hectograms) / 10, visit_cell);
  VisitValue(2500 + hectograms * (4 + DrawInteger(shipment, 12)), visit_cell);
  const int64_t booking_second =
      kFirstBookingSecond + DrawInteger(shipment, kSecondsPerHour * 24 * 365);
  const int64_t arrival_hour =
      booking_second / kSecondsPerHour + 72 + DrawInteger(shipment, 900) + DrawInteger(noise, 48);
  VisitValue(booking_second * kMicrosecondsPerSecond, visit_cell);
  VisitValue(arrival_hour * kSecondsPerHour * kMicrosecondsPerSecond, visit_cell);
}

}  // namespace

std::vector<ColumnSpec> ListTypedColumns(TableKind kind) {
  std::vector<ColumnSpec> columns = {{"carrier", ColumnType::kString},
                                     {"container", ColumnType::kString}};
  if (kind == TableKind::kShipments) {
    columns.insert(columns.end(), {{"origin", ColumnType::kString},
                                   {"destination", ColumnType::kString},
                                   {"piece_count", ColumnType::kInt32},
                                   {"weight_kg", ColumnType::kFloat64},
                                   {"price_cents", ColumnType::kInt64},
                                   {"booking_time", ColumnType::kTimestamp},
                                   {"arrival_time", ColumnType::kTimestamp}});
    return columns;
  }
  for (const Measurement& measurement : kMeasurements) {
    columns.push_back({std::string(measurement.name), ColumnType::kFloat64});
  }
  columns.insert(columns.end(),
                 {{"signal_dbm", ColumnType::kInt32}, {"firmware", ColumnType::kString}});
  return columns;
}

void DeriveTypedCells(TableKind kind, const TypedRowSeed& seed, CellVisitor visit_cell) {
  Random labels(~seed.entity_hash);
  visit_cell(absl::StrCat("carrier-", DrawSkewedIndex(labels, kCarrierCount)));
  visit_cell(absl::StrCat("DFRU", absl::Dec(labels.DrawBelow(10'000'000), absl::kZeroPad7)));
  if (kind == TableKind::kEvents) {
    DeriveEventCells(seed, visit_cell);
  } else {
    DeriveShipmentCells(seed, visit_cell);
  }
}

}  // namespace nyala::bench
