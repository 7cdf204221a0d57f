package nyala.flink;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.flink.api.connector.sink2.InitContext;
import org.apache.flink.runtime.execution.ExecutionState;
import org.apache.flink.runtime.executiongraph.ExecutionAttemptID;
import org.apache.flink.runtime.io.network.partition.ResultPartitionID;
import org.apache.flink.runtime.jobgraph.IntermediateDataSetID;
import org.apache.flink.runtime.jobgraph.IntermediateResultPartitionID;
import org.apache.flink.runtime.jobmaster.JobMasterGateway;
import org.apache.flink.streaming.api.operators.StreamingRuntimeContext;
import org.apache.flink.streaming.runtime.operators.sink.InitContextBase;

/** Asks the job master whether a subtask's attempt still runs. The sink API has no such call. */
record JobMasterProbe(JobMasterGateway gateway, ExecutionAttemptID attemptId, Duration timeout) {
  static JobMasterProbe createProbe(InitContext context) {
    try {
      var runtime = (StreamingRuntimeContext) ((InitContextBase) context).getRuntimeContext();
      Object provider = runtime.getInputSplitProvider();
      return new JobMasterProbe(
          (JobMasterGateway) PlannerInternals.readField(provider, "jobMasterGateway"),
          (ExecutionAttemptID) PlannerInternals.readField(provider, "executionAttemptID"),
          (Duration) PlannerInternals.readField(provider, "timeout"));
    } catch (ReflectiveOperationException | ClassCastException error) {
      throw new IllegalStateException(
          "the Nyala sink cannot reach the job master through a " + context.getClass(), error);
    }
  }

  /**
   * Throws unless the attempt was current at some time during the call. The job master answers a
   * request for the state of any partition of a registered attempt with that attempt's state.
   */
  void checkAttemptIsCurrent() {
    var partitionId = new ResultPartitionID(new IntermediateResultPartitionID(), attemptId);
    String message = "attempt " + attemptId + " is superseded, or its job master does not answer";
    ExecutionState state;
    try {
      state =
          gateway
              .requestPartitionState(new IntermediateDataSetID(), partitionId)
              .get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(message, error);
    } catch (ExecutionException | TimeoutException error) {
      throw new IllegalStateException(message, error);
    }
    if (state.isTerminal() || state == ExecutionState.CANCELING) {
      throw new IllegalStateException("attempt " + attemptId + " is superseded; it is " + state);
    }
  }
}
