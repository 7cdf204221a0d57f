package nyala.flink;

import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.streaming.api.connector.sink2.SupportsPreWriteTopology;
import org.apache.flink.streaming.api.datastream.DataStream;

/** Has no committer. A checkpoint completes only when all earlier rows are durable. */
record UndeferredSink<T>(NyalaSink<T> sink) implements Sink<T>, SupportsPreWriteTopology<T> {
  /** Flink calls this when the job is submitted. */
  @Override
  public DataStream<T> addPreWriteTopology(DataStream<T> input) {
    sink.recordSubmission(input.getExecutionEnvironment());
    return input;
  }

  @Override
  public SinkWriter<T> createWriter(WriterInitContext context) {
    return new NyalaSinkWriter<>(sink, context);
  }
}
