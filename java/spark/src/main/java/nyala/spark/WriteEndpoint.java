package nyala.spark;

import java.util.HashMap;
import java.util.Map;
import nyala.client.TaskAttempt;
import org.apache.spark.SparkEnv;
import org.apache.spark.rpc.RpcCallContext;
import org.apache.spark.rpc.RpcEndpoint;
import org.apache.spark.rpc.RpcEndpointNotFoundException;
import org.apache.spark.rpc.RpcEnv;
import org.apache.spark.util.RpcUtils;
import scala.PartialFunction;
import scala.reflect.ClassTag;
import scala.runtime.AbstractPartialFunction;
import scala.runtime.BoxedUnit;

/** Exists on the driver while a write runs, and tells each task if it is the latest attempt. */
final class WriteEndpoint implements RpcEndpoint {
  private final RpcEnv rpcEnv = SparkEnv.get().rpcEnv();
  private final Map<Long, Long> attemptNumbersByTask = new HashMap<>();

  private WriteEndpoint() {}

  /** Returns the action that ends the write. */
  static Runnable startWrite(long writeId) {
    WriteEndpoint endpoint = new WriteEndpoint();
    var reference = endpoint.rpcEnv.setupEndpoint(getName(writeId), endpoint);
    return () -> endpoint.rpcEnv.stop(reference);
  }

  /**
   * Announces {@code attempt}, whose job ID is that of its write. Returns false if the write has
   * ended or the task has a later attempt, and throws if the driver does not answer.
   */
  static boolean confirmAttempt(TaskAttempt attempt) {
    SparkEnv environment = SparkEnv.get();
    try {
      return RpcUtils.makeDriverRef(
              getName(attempt.jobId()), environment.conf(), environment.rpcEnv())
          .askSync(
              new long[] {attempt.taskIndex(), attempt.attemptNumber()},
              ClassTag.<Boolean>apply(Boolean.class));
    } catch (Exception error) { // Scala throws checked exceptions without a declaration.
      if (error.getCause() instanceof RpcEndpointNotFoundException) {
        return false;
      }
      throw error;
    }
  }

  @Override
  public RpcEnv rpcEnv() {
    return rpcEnv;
  }

  @Override
  public PartialFunction<Object, BoxedUnit> receiveAndReply(RpcCallContext context) {
    return new AbstractPartialFunction<>() {
      @Override
      public boolean isDefinedAt(Object message) {
        return message instanceof long[];
      }

      @Override
      public BoxedUnit apply(Object message) {
        long[] fields = (long[]) message;
        context.reply(recordAttempt(fields[0], fields[1]));
        return BoxedUnit.UNIT;
      }
    };
  }

  private synchronized boolean recordAttempt(long taskIndex, long attemptNumber) {
    return attemptNumbersByTask.merge(taskIndex, attemptNumber, Math::max) == attemptNumber;
  }

  private static String getName(long writeId) {
    return "nyala-write-" + Long.toHexString(writeId);
  }
}
