package nyala.spark;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import nyala.client.TaskAttempt;
import org.apache.spark.SparkEnv;
import org.apache.spark.rpc.RpcCallContext;
import org.apache.spark.rpc.RpcEndpoint;
import org.apache.spark.rpc.RpcEndpointNotFoundException;
import org.apache.spark.rpc.RpcEndpointRef;
import org.apache.spark.rpc.RpcEnv;
import org.apache.spark.util.RpcUtils;
import scala.PartialFunction;
import scala.reflect.ClassTag;
import scala.runtime.AbstractPartialFunction;
import scala.runtime.BoxedUnit;

/**
 * Exists on the driver while a write runs. Tells each task if it is the latest attempt, and which
 * keys the others have sent.
 *
 * <p>The messages are arrays, because Spark's RPC threads may not load the connector's classes.
 */
final class WriteEndpoint implements RpcEndpoint {
  private final RpcEnv rpcEnv = SparkEnv.get().rpcEnv();
  private final int maxRetriedTaskCount;
  private final Map<Long, Long> attemptNumbersByRetriedTask = new HashMap<>();
  private final Map<Long, long[]> keyHashesByTask = new HashMap<>();
  private RpcEndpointRef reference;

  private WriteEndpoint(int maxRetriedTaskCount) {
    this.maxRetriedTaskCount = maxRetriedTaskCount;
  }

  static WriteEndpoint startWrite(long writeId, int maxRetriedTaskCount) {
    WriteEndpoint endpoint = new WriteEndpoint(maxRetriedTaskCount);
    endpoint.reference = endpoint.rpcEnv.setupEndpoint(getName(writeId), endpoint);
    return endpoint;
  }

  synchronized void endTask(long taskIndex) {
    keyHashesByTask.remove(taskIndex);
  }

  void endWrite() {
    rpcEnv.stop(reference);
  }

  /**
   * Announces {@code attempt}, and adds {@code keyHashes} to its task's {@link KeySample}, which it
   * returns. Throws if the write has ended, the task has a later attempt, or the driver does not
   * answer.
   */
  static long[] confirmAttempt(long writeId, TaskAttempt attempt, long... keyHashes) {
    SparkEnv environment = SparkEnv.get();
    Object reply;
    try {
      reply =
          RpcUtils.makeDriverRef(getName(writeId), environment.conf(), environment.rpcEnv())
              .askSync(
                  new long[][] {{attempt.taskIndex(), attempt.attemptNumber()}, keyHashes},
                  ClassTag.<Object>apply(Object.class));
    } catch (Exception error) { // Scala throws checked exceptions without a declaration.
      if (!(error.getCause() instanceof RpcEndpointNotFoundException)) {
        throw error;
      }
      reply = "is superseded: its write has ended";
    }
    if (reply instanceof long[] sample) {
      return sample;
    }
    throw new IllegalStateException(
        "attempt %d of task %d %s".formatted(attempt.attemptNumber(), attempt.taskIndex(), reply));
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
        return message instanceof long[][];
      }

      @Override
      public BoxedUnit apply(Object message) {
        long[][] fields = (long[][]) message;
        context.reply(recordAttempt(fields[0][0], fields[0][1], fields[1]));
        return BoxedUnit.UNIT;
      }
    };
  }

  /** Returns the task's sample, or the text of a refusal. */
  private synchronized Object recordAttempt(long taskIndex, long attemptNumber, long[] keyHashes) {
    long latestNumber = attemptNumbersByRetriedTask.getOrDefault(taskIndex, 0L);
    if (attemptNumber < latestNumber) {
      return "is superseded by attempt " + latestNumber;
    }
    if (attemptNumber > 0) {
      if (latestNumber == 0 && attemptNumbersByRetriedTask.size() >= maxRetriedTaskCount) {
        return ("is refused, because a tablet fences at most %d retried tasks of a write with a"
                + " writerName; omit that option, or write a version column")
            .formatted(maxRetriedTaskCount);
      }
      attemptNumbersByRetriedTask.put(taskIndex, attemptNumber);
    }
    KeySample sample = new KeySample();
    Arrays.stream(keyHashesByTask.getOrDefault(taskIndex, new long[0])).forEach(sample::addHash);
    Arrays.stream(keyHashes).forEach(sample::addHash);
    keyHashesByTask.put(taskIndex, sample.getHashes());
    return keyHashesByTask.get(taskIndex);
  }

  private static String getName(long writeId) {
    return "nyala-write-" + Long.toHexString(writeId);
  }
}
