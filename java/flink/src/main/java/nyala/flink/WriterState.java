package nyala.flink;

import java.io.IOException;
import java.io.Serializable;
import java.util.List;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.util.InstantiationUtil;

/**
 * The state of a {@link DeferredSinkWriter}. Part of a checkpoint.
 *
 * @param postponedKeys are also in the checkpoint's batches. See {@link Progress#keepsSubtasks}.
 */
record WriterState(Progress progress, List<KeyChanges> postponedKeys) implements Serializable {
  static final class Serializer implements SimpleVersionedSerializer<WriterState> {
    @Override
    public int getVersion() {
      return 1;
    }

    @Override
    public byte[] serialize(WriterState state) throws IOException {
      return InstantiationUtil.serializeObject(state);
    }

    @Override
    public WriterState deserialize(int version, byte[] bytes) throws IOException {
      return DeferredSink.deserializeObject(bytes, WriterState.class);
    }
  }
}
