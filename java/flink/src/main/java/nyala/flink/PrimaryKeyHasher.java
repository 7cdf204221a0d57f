package nyala.flink;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import nyala.client.Client;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.util.function.SerializableFunction;

/**
 * Hashes a record's primary key. Reads the key's columns from the table unless they are declared.
 */
final class PrimaryKeyHasher<T> implements KeySelector<T, Integer> {
  private static final long serialVersionUID = 1;

  private final NyalaSink<T> sink;
  private transient volatile List<SerializableFunction<T, ?>> getters;

  PrimaryKeyHasher(NyalaSink<T> sink) {
    this.sink = sink;
  }

  /** The result is not keyed, because the sink has no keyed state. */
  static <T> DataStream<T> partitionByKey(NyalaSink<T> sink, DataStream<T> input) {
    return new DataStream<>(
        input.getExecutionEnvironment(),
        input.keyBy(new PrimaryKeyHasher<>(sink), Types.INT).getTransformation());
  }

  @Override
  public Integer getKey(T record) {
    if (getters == null) {
      getters =
          readKeyColumns().stream()
              .sorted()
              .<SerializableFunction<T, ?>>map(sink.gettersByColumn::get)
              .toList();
    }
    Object[] key = new Object[getters.size()];
    Arrays.setAll(key, index -> getters.get(index).apply(record));
    return Arrays.deepHashCode(key);
  }

  private Collection<String> readKeyColumns() {
    if (!sink.declaredPrimaryKey.isEmpty()) {
      return sink.declaredPrimaryKey;
    }
    try (Client client = Client.connect(sink.clientOptions)) {
      RowLayout layout =
          RowLayout.resolveColumns(sink, /* clusterId= */ 0, client.openTable(sink.tableName));
      return layout.keyIndexes().stream().map(layout.columns()::get).toList();
    }
  }
}
