package nyala.flink;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.connector.sink2.InitContext;
import org.apache.flink.runtime.taskexecutor.GlobalAggregateManager;
import org.apache.flink.streaming.api.operators.StreamingRuntimeContext;
import org.apache.flink.streaming.runtime.operators.sink.InitContextBase;

/** Write-once numbers in the job master. They survive a restart, but no failover of the master. */
record JobVariables(GlobalAggregateManager aggregates) {
  static JobVariables createVariables(InitContext context) {
    var runtime = (StreamingRuntimeContext) ((InitContextBase) context).getRuntimeContext();
    return new JobVariables(runtime.getGlobalAggregateManager());
  }

  /** Stores {@code value} unless the variable is set, and returns the variable. 0 is unset. */
  long setIfAbsent(String name, long value) {
    try {
      return aggregates.updateGlobalAggregate("nyala-" + name, value, new FirstValue());
    } catch (IOException error) {
      throw new UncheckedIOException("the job master does not answer the Nyala sink", error);
    }
  }

  private static final class FirstValue implements AggregateFunction<Long, Long, Long> {
    private static final long serialVersionUID = 1;

    @Override
    public Long createAccumulator() {
      return 0L;
    }

    @Override
    public Long add(Long value, Long storedValue) {
      return merge(storedValue, value);
    }

    @Override
    public Long getResult(Long storedValue) {
      return storedValue;
    }

    @Override
    public Long merge(Long storedValue, Long value) {
      return storedValue == 0 ? value : storedValue;
    }
  }
}
