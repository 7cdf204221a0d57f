#include "storage/encoding/integer_encoding.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <optional>

#include "base/cpu_dispatch.h"
#include "storage/encoding/decimal_floats.h"
#include "storage/encoding/dictionary_builder.h"

namespace nyala::storage {
namespace {

using Integers = std::span<const int64_t>;

// Shorter sequences are always bit-packed.
constexpr size_t kMinNestingLength = 8;
// Shorter sequences gain too little from the encodings beyond EncodingSet::kBasic.
constexpr size_t kMinSampledLength = 32;
// Decoders below feature level 5 accept two nested delta or run-length encodings.
constexpr int kMaxTransformCount = 2;
// Narrower values gain too little from a dictionary to pay for the attempt.
constexpr size_t kMinDictionaryBits = 16;
constexpr size_t kNestedHeaderBits = 96;

// Returns at most `max_count` values. Their indexes follow no period that the data could share.
PodBuffer<int64_t> SampleValues(Integers values, size_t max_count) {
  PodBuffer<int64_t> sample(std::min(values.size(), max_count));
  for (size_t index = 0; index < sample.size(); ++index) {
    sample[index] = values[(MixHashBits(index + 1) >> 32) * values.size() >> 32];
  }
  return sample;
}

// The integers from `base` to `base + width`.
struct Window {
  int64_t base = 0;
  uint64_t width = 0;

  bool Contains(int64_t value) const {
    return static_cast<uint64_t>(SubtractWrapping(value, base)) <= width;
  }
};

NYALA_VECTORIZED size_t CountOutliers(Integers values, Window window) {
  size_t count = 0;
  for (const int64_t value : values) count += window.Contains(value) ? 0 : 1;
  return count;
}

// How a sequence is stored without a further transform.
struct PackingPlan {
  IntegerProfile profile;
  size_t estimated_bits = 0;
  std::optional<Window> window;  // If set, the values outside it are patches.
};

// Tries ever narrower windows around the median.
void PlanPatches(Integers values, PackingPlan& plan) {
  constexpr size_t kSampleSize = 128;
  constexpr size_t kMedianSampleSize = 15;
  constexpr size_t kIndexBits = 9;
  const IntegerProfile& profile = plan.profile;
  PodBuffer<int64_t> sample = SampleValues(values, kSampleSize);
  int64_t* median = sample.data() + kMedianSampleSize / 2;
  std::nth_element(sample.data(), median, sample.data() + kMedianSampleSize);
  const uint64_t median_offset = SubtractWrapping(*median, profile.minimum);
  const uint64_t range = SubtractWrapping(profile.maximum, profile.minimum);
  for (size_t bit_count = std::bit_width(range); bit_count-- > 0;) {
    const uint64_t width = (uint64_t{1} << bit_count) - 1;
    const uint64_t offset =
        std::min(median_offset - std::min(median_offset, width / 2), range - width);
    const Window window{static_cast<int64_t>(profile.minimum + offset), width};
    const size_t outlier_count = CountOutliers(sample, window);
    if (4 * outlier_count > sample.size()) return;
    // Half an outlier stands for those that the sample has missed.
    const size_t patch_count = 1 + (2 * outlier_count + 1) * values.size() / (2 * sample.size());
    const size_t bits = values.size() * bit_count + patch_count * (profile.bit_count + kIndexBits) +
                        kNestedHeaderBits;
    if (bits < plan.estimated_bits) {
      plan.estimated_bits = bits;
      plan.window = window;
    }
  }
}

size_t EstimateRunLengthBits(size_t count, const IntegerProfile& profile) {
  const size_t length_bits = std::bit_width(count / profile.run_count) + 3;
  return profile.run_count * (profile.bit_count + length_bits) + kNestedHeaderBits;
}

// Returns the greatest common divisor of the values' distances from `minimum`, or 0 if all are 0.
uint64_t FindCommonFactor(Integers values, int64_t minimum) {
  uint64_t factor = 0;
  for (size_t index = 0; index < values.size() && factor != 1; ++index) {
    const uint64_t distance = SubtractWrapping(values[index], minimum);
    if (factor == 0 || distance % factor != 0) factor = std::gcd(factor, distance);
  }
  return factor;
}

// Each public method tries one transform, and passes the result to the method after it.
class SequenceEncoder {
 public:
  SequenceEncoder(EncodingSet encodings, PodBuffer<char>& output)
      : encodings_(encodings), output_(output) {}

  void EncodeFloats(Integers values, bool is_float32) {
    constexpr size_t kSampleSize = 32;
    constexpr int kMinSavedBits = 4;
    if (!AllowsSampling(values)) return EncodeMultiples(values);
    PodBuffer<int64_t> sample = SampleValues(values, kSampleSize);
    const std::optional<DecimalFormat> format = ChooseDecimalFormat(sample, is_float32);
    if (!format) return EncodeMultiples(values);

    PodBuffer<int64_t> numerators;
    numerators.AppendAll(values);
    ConvertFloatsToNumerators(*format, numerators);
    PodBuffer<int64_t> restored;
    restored.AppendAll(numerators);
    ConvertNumeratorsToFloats(*format, restored);
    const PodBuffer<int64_t> patch_indexes = ReplaceExceptions(
        numerators, [&](size_t index) { return restored[index] != values[index]; });
    if (ProfileIntegers(numerators).bit_count + kMinSavedBits > ProfileIntegers(values).bit_count) {
      return EncodeMultiples(values);
    }
    AppendPatches(values, patch_indexes);
    AppendEncoding(is_float32 ? IntegerEncoding::kDecimalFloat32
                              : IntegerEncoding::kDecimalFloat64);
    output_.Append(static_cast<char>(format->exponent));
    EncodeMultiples(numerators);
  }

  void EncodeMultiples(Integers values) {
    constexpr uint64_t kMinFactor = 4;
    constexpr size_t kMaxMeanRunLength = 16;
    const IntegerProfile profile = ProfileIntegers(values);
    const bool has_long_runs = profile.run_count * kMaxMeanRunLength < values.size();
    const uint64_t factor =
        AllowsSampling(values) && !has_long_runs ? FindCommonFactor(values, profile.minimum) : 1;
    if (factor < kMinFactor)
      return Encode(values, PlanPacking(values, profile), kMaxTransformCount);

    PodBuffer<int64_t> quotients(values.size());
    for (size_t index = 0; index < values.size(); ++index) {
      const uint64_t distance = SubtractWrapping(values[index], profile.minimum);
      quotients[index] = static_cast<int64_t>(distance / factor);
    }
    AppendEncoding(IntegerEncoding::kScaled);
    AppendSigned(output_, profile.minimum);
    AppendVarintTo(output_, factor);
    Encode(quotients, kMaxTransformCount);
  }

 private:
  bool AllowsSampling(Integers values) const {
    return encodings_ != EncodingSet::kBasic && values.size() >= kMinSampledLength;
  }

  void AppendEncoding(IntegerEncoding encoding) { output_.Append(static_cast<char>(encoding)); }

  PackingPlan PlanPacking(Integers values, const IntegerProfile& profile) const {
    PackingPlan plan{profile, values.size() * profile.bit_count};
    if (AllowsSampling(values) && profile.bit_count != 0) PlanPatches(values, plan);
    return plan;
  }

  void Encode(Integers values, int transform_count) {
    Encode(values, PlanPacking(values, ProfileIntegers(values)), transform_count);
  }

  // Applies at most `transform_count` nested delta or run-length encodings.
  void Encode(Integers values, const PackingPlan& plan, int transform_count) {
    const size_t count = values.size();
    if (transform_count == 0 || count < kMinNestingLength || plan.profile.bit_count == 0) {
      return EncodePacked(values, plan);
    }
    PodBuffer<int64_t> deltas(count - 1);
    std::ranges::transform(values.subspan(1), values, deltas.data(), SubtractWrapping);
    const PackingPlan delta_plan = PlanPacking(deltas, ProfileIntegers(deltas));
    size_t delta_bits = delta_plan.estimated_bits;
    if (transform_count > 1) {
      delta_bits = std::min(delta_bits, EstimateRunLengthBits(count, delta_plan.profile));
    }
    delta_bits += kNestedHeaderBits;
    const size_t run_length_bits = EstimateRunLengthBits(count, plan.profile);
    // Bit packing decodes fastest, so another encoding has to save an eighth.
    const size_t packed_bits = plan.estimated_bits * 7 / 8;
    const size_t best_bits = std::min({packed_bits, delta_bits, run_length_bits});

    if (transform_count == kMaxTransformCount && best_bits >= count * kMinDictionaryBits &&
        TryEncodeDictionary(values, plan.profile, best_bits)) {
      return;
    }
    if (best_bits == packed_bits) return EncodePacked(values, plan);
    if (best_bits != delta_bits) {
      return EncodeRunLength(values, plan.profile.run_count, transform_count - 1);
    }
    AppendEncoding(IntegerEncoding::kDelta);
    AppendSigned(output_, values[0]);
    Encode(deltas, delta_plan, transform_count - 1);
  }

  void EncodeRunLength(Integers values, size_t run_count, int transform_count) {
    PodBuffer<int64_t> run_values(run_count);
    PodBuffer<int64_t> run_lengths(run_count);  // Holds the end of each run at first.
    for (size_t index = 0, run = 0; index < values.size(); ++index) {
      run += index != 0 && values[index] != values[index - 1] ? 1 : 0;
      run_values[run] = values[index];
      run_lengths[run] = static_cast<int64_t>(index + 1);
    }
    for (size_t run = run_count - 1; run > 0; --run) run_lengths[run] -= run_lengths[run - 1];
    AppendEncoding(IntegerEncoding::kRunLength);
    AppendVarintTo(output_, run_count);
    Encode(run_values, transform_count);
    Encode(run_lengths, 0);
  }

  bool TryEncodeDictionary(Integers values, const IntegerProfile& profile, size_t max_bits) {
    Dictionary dictionary;
    if (!BuildDictionary(
            values.size(), [&](uint32_t row) { return MixHashBits(values[row]); },
            [&](uint32_t left, uint32_t right) { return values[left] == values[right]; },
            [](uint32_t) { return true; }, dictionary)) {
      return false;
    }
    const size_t entry_count = dictionary.first_rows.size();
    const size_t code_bits = std::bit_width(entry_count - 1);
    if (entry_count * profile.bit_count + values.size() * code_bits >= max_bits) return false;
    PodBuffer<int64_t> entries;
    for (const uint32_t row : dictionary.first_rows) entries.Append(values[row]);
    AppendEncoding(IntegerEncoding::kDictionary);
    AppendVarintTo(output_, entry_count);
    Encode(entries, 0);
    Encode(dictionary.codes, 0);
    return true;
  }

  void EncodePacked(Integers values, const PackingPlan& plan) {
    if (!plan.window) {
      AppendEncoding(IntegerEncoding::kBitPacked);
      return PackBits(values, plan.profile, output_);
    }
    PodBuffer<int64_t> inliers;
    inliers.AppendAll(values);
    const auto is_outlier = [values, window = *plan.window](size_t index) {
      return !window.Contains(values[index]);
    };
    AppendPatches(values, ReplaceExceptions(inliers, is_outlier));
    EncodePacked(inliers, {ProfileIntegers(inliers)});
  }

  // Returns the indexes for which is_exception(index) holds, and overwrites
  // those values with a neighbor. That widens no range and breaks no run.
  template <typename IsException>
  static PodBuffer<int64_t> ReplaceExceptions(std::span<int64_t> values, IsException is_exception) {
    PodBuffer<int64_t> indexes(values.size());
    std::iota(indexes.begin(), indexes.end(), int64_t{0});
    KeepIf(indexes, is_exception);
    size_t first_regular_index = 0;
    while (first_regular_index + 1 < values.size() && is_exception(first_regular_index)) {
      ++first_regular_index;
    }
    for (const int64_t index : indexes) {
      values[index] = values[index == 0 ? first_regular_index : index - 1];
    }
    return indexes;
  }

  // Makes the next sequence decode to `values` at `indexes`.
  void AppendPatches(Integers values, Integers indexes) {
    if (indexes.empty()) return;
    PodBuffer<int64_t> patch_values(indexes.size());
    std::ranges::transform(indexes, patch_values.data(),
                           [&](int64_t index) { return values[index]; });
    AppendEncoding(IntegerEncoding::kPatched);
    AppendVarintTo(output_, indexes.size());
    SequenceEncoder patch_encoder(EncodingSet::kBasic, output_);
    patch_encoder.Encode(indexes, 1);
    patch_encoder.Encode(patch_values, 0);
  }

  const EncodingSet encodings_;
  PodBuffer<char>& output_;
};

}  // namespace

void EncodeIntegers(Integers values, EncodingSet encodings, PodBuffer<char>& output) {
  SequenceEncoder(encodings, output).EncodeMultiples(values);
}

void EncodeCellIntegers(Integers values, schema::TypeKind kind, EncodingSet encodings,
                        PodBuffer<char>& output) {
  const bool is_float32 = kind == schema::TypeKind::kFloat32;
  if (!is_float32 && kind != schema::TypeKind::kFloat64) {
    return EncodeIntegers(values, encodings, output);
  }
  SequenceEncoder(encodings, output).EncodeFloats(values, is_float32);
}

}  // namespace nyala::storage
