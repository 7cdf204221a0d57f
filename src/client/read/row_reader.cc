#include "client/read/row_reader.h"

#include "absl/strings/str_cat.h"
#include "client/rows/value_format.h"
#include "client/table_description.h"
#include "schema/row.h"

namespace nyala::client {
namespace {

// Its timer owns it. All rows of the result are in one schema version, so an outdated schema or a
// dropped tablet starts a new round for every key. A split moves only the keys of its tablet.
class RowReader : public std::enable_shared_from_this<RowReader> {
 public:
  RowReader(CoreContext& context, ReadDispatcher& dispatcher, CachedTable& table,
            ResultCallback<GetResult> on_done)
      : context_(context), dispatcher_(dispatcher), table_(table), on_done_(std::move(on_done)) {}

  void Start(const std::vector<PrimaryKey>& keys, Duration timeout) {
    timer_ =
        context_.scheduler().ScheduleTimer(context_.scheduler().ComputeDeadline(timeout),
                                           [self = shared_from_this()] { self->HandleTimeout(); });
    const TableDescription& table = *table_.description();
    keys_.reserve(keys.size());
    for (const PrimaryKey& values : keys) {
      absl::StatusOr<std::string> encoded = schema::EncodeKey(*table.schema, values);
      if (!encoded.ok()) {
        return Finish(absl::InvalidArgumentError(absl::StrCat(
            "table '", table.name, "', key ", keys_.size(), ": ", encoded.status().message())));
      }
      Key& key = keys_.emplace_back(Key{.encoded = *std::move(encoded)});
      table.partition_schema.ComputeHashedKey(*table.schema, key.encoded, key.hashed_key);
    }
    StartRound();
  }

 private:
  struct Key {
    std::string encoded;
    std::string hashed_key;
    std::string partition_key;
    bool has_no_range = false;
  };

  struct Call : ReadCall {
    Call(RowReader& reader, TabletRef tablet, size_t call_index)
        : ReadCall(reader.table_, std::move(tablet)), reader(&reader), call_index(call_index) {
      schema_version = reader.result_.table->schema->version();
    }

    void AddKey(const Key& key) {
      encoded_keys.push_back(key.encoded);
      byte_count += key.encoded.size();
    }

    bool IsAbandoned() const override { return reader == nullptr; }
    void OnFailure(const CallFailure& failure) override {
      std::exchange(reader, nullptr)->HandleFailure(*this, failure);
    }
    void OnRowsRead(std::span<const std::optional<std::string_view>> values) override {
      std::exchange(reader, nullptr)->HandleRows(*this, values);
    }

    RowReader* reader;
    const size_t call_index;                     // In `calls_`.
    absl::InlinedVector<size_t, 1> key_indexes;  // The first are those of `encoded_keys`.
  };

  using OpenCalls = absl::flat_hash_map<TabletId, Call*>;

  void AssignBucket(Key& key) const {
    table_.bucket_layout().AssignBucket(key.partition_key = key.hashed_key);
  }

  void AssignBuckets() {
    for (Key& key : keys_) AssignBucket(key);
  }

  void StartRound() {
    AssignBuckets();
    const std::string* lowest_missing_key = nullptr;
    for (const Key& key : keys_) {
      if (key.has_no_range || table_.FindTablet(key.partition_key, key.encoded) != nullptr)
        continue;
      if (lowest_missing_key == nullptr || key.partition_key < *lowest_missing_key) {
        lowest_missing_key = &key.partition_key;
      }
    }
    if (lowest_missing_key == nullptr) return DispatchCalls();
    table_.LookUpTablets(*lowest_missing_key, [weak = weak_from_this()](const auto& coverage) {
      if (const auto self = weak.lock()) self->HandleLookup(coverage);
    });
  }

  void HandleLookup(const absl::StatusOr<LookupCoverage>& coverage) {
    if (coverage.ok()) {
      AssignBuckets();
      for (Key& key : keys_) key.has_no_range |= table_.IsAbsent(key.partition_key, *coverage);
    } else if (!IsTransient(coverage.status())) {
      return Finish(coverage.status());
    }
    StartRound();
  }

  // The cached state of a standby may be outdated.
  void ConfirmRefusal() {
    table_.RefreshDescription([weak = weak_from_this()](const absl::Status& status) {
      const auto self = weak.lock();
      if (!self) return;
      const absl::Status result = status.ok() ? CheckReadable(*self->table_.description()) : status;
      result.ok() || IsTransient(result) ? self->StartRound() : self->Finish(result);
    });
  }

  void DispatchCalls() {
    if (!CheckReadable(*table_.description()).ok()) return ConfirmRefusal();
    result_.table = table_.description();
    result_.rows.assign(keys_.size(), std::nullopt);
    pending_call_count_ = 0;
    OpenCalls open_calls;
    for (size_t index = 0; index < keys_.size(); ++index) {
      const Key& key = keys_[index];
      if (key.has_no_range) continue;
      DispatchKey(index, *table_.FindTablet(key.partition_key, key.encoded), open_calls);
    }
    if (calls_.empty()) FinishWithoutTablets();
  }

  // A dispatched call is sent in a later task, so it can take more keys until then.
  void DispatchKey(size_t key_index, const TabletRef& tablet, OpenCalls& open_calls) {
    Call*& call = open_calls[tablet->id];
    if (call == nullptr || call->key_indexes.size() >= context_.options().max_read_key_count) {
      call = calls_.emplace_back(std::make_shared<Call>(*this, tablet, calls_.size())).get();
      dispatcher_.Dispatch(calls_.back());
      ++pending_call_count_;
    }
    call->key_indexes.push_back(key_index);
    call->AddKey(keys_[key_index]);
  }

  void DispatchToDescendants(const Call& call) {
    --pending_call_count_;
    OpenCalls open_calls;
    for (const size_t index : call.key_indexes) {
      Key& key = keys_[index];
      AssignBucket(key);
      const TabletRef* tablet = table_.FindTablet(key.partition_key, key.encoded);
      if (tablet == nullptr) {
        AbandonCalls();
        return StartRound();
      }
      DispatchKey(index, *tablet, open_calls);
    }
  }

  // No tablet has checked the schema, so only the lookup can show that it is outdated.
  void FinishWithoutTablets() {
    if (keys_.empty() || !table_.IsDescriptionOutdated()) return Finish(std::move(result_));
    table_.AwaitNewerDescription([weak = weak_from_this()](const absl::Status& status) {
      const auto self = weak.lock();
      if (self) status.ok() || IsTransient(status) ? self->StartRound() : self->Finish(status);
    });
  }

  void HandleRows(const Call& call, std::span<const std::optional<std::string_view>> values) {
    for (size_t position = 0; position < values.size(); ++position) {
      if (!values[position]) continue;
      const size_t index = call.key_indexes[position];
      absl::StatusOr<Row> row =
          schema::DecodeRow(*result_.table->schema, keys_[index].encoded, *values[position]);
      if (!row.ok()) {
        return Finish(AddTableName(*result_.table, absl::DataLossError(row.status().message())));
      }
      result_.rows[index] = *std::move(row);
    }
    if (values.size() < call.key_indexes.size()) return ContinueCall(call, values.size());
    if (--pending_call_count_ == 0) Finish(std::move(result_));
  }

  // Sends only twice as many keys as were answered, so that no key is sent many times.
  void ContinueCall(const Call& call, size_t answered_count) {
    const auto next_call = std::make_shared<Call>(*this, call.tablet, call.call_index);
    auto& indexes = next_call->key_indexes;
    indexes.assign(call.key_indexes.begin() + answered_count, call.key_indexes.end());
    for (size_t position = 0; position < std::min(indexes.size(), 2 * answered_count); ++position) {
      next_call->AddKey(keys_[indexes[position]]);
    }
    calls_[next_call->call_index] = next_call;
    dispatcher_.Dispatch(next_call);
  }

  void HandleFailure(const Call& call, const CallFailure& failure) {
    if (failure.code == proto::TabletError::TABLET_SPLIT) return DispatchToDescendants(call);
    AbandonCalls();
    if (failure.code == proto::TabletError::TABLET_DROPPED) return StartRound();
    if (failure.code != proto::TabletError::SCHEMA_OUTDATED) return Finish(failure.status);
    RefreshSchema();
  }

  void RefreshSchema() {
    if (table_.description()->schema->version() > result_.table->schema->version()) {
      return StartRound();
    }
    table_.AwaitNewerDescription([weak = weak_from_this()](const absl::Status& status) {
      const auto self = weak.lock();
      if (self) status.ok() || IsTransient(status) ? self->RefreshSchema() : self->Finish(status);
    });
  }

  void HandleTimeout() {
    for (const std::shared_ptr<Call>& call : calls_) {
      if (!call->IsAbandoned() && call->is_data_lost) return Finish(call->MakeDataLossError());
    }
    const auto pending =
        std::ranges::find_if(calls_, [](const auto& call) { return !call->IsAbandoned(); });
    Finish(absl::UnavailableError(absl::StrCat(
        "the read timed out: ",
        pending != calls_.end() ? (*pending)->DescribeDelay() : table_.DescribeMasterDelay())));
  }

  void AbandonCalls() {
    for (const std::shared_ptr<Call>& call : calls_) call->reader = nullptr;
    calls_.clear();
  }

  // May destroy this reader, so it is the last step of every caller.
  void Finish(absl::StatusOr<GetResult> result) {
    AbandonCalls();
    on_done_(std::move(result));
    context_.scheduler().CancelTimer(timer_);
  }

  CoreContext& context_;
  ReadDispatcher& dispatcher_;
  CachedTable& table_;
  ResultCallback<GetResult> on_done_;
  TaskScheduler::TimerKey timer_;
  std::vector<Key> keys_;
  absl::InlinedVector<std::shared_ptr<Call>, 1> calls_;
  size_t pending_call_count_ = 0;
  GetResult result_;
};

}  // namespace

void ReadRows(CoreContext& context, ReadDispatcher& dispatcher, CachedTable& table,
              const std::vector<PrimaryKey>& keys, Duration timeout,
              ResultCallback<GetResult> on_done) {
  std::make_shared<RowReader>(context, dispatcher, table, std::move(on_done))->Start(keys, timeout);
}

}  // namespace nyala::client
