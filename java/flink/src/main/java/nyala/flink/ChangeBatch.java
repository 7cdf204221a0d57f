package nyala.flink;

import java.io.Serializable;
import java.util.List;

/** The merged changes of distinct primary keys. Part of a checkpoint. */
record ChangeBatch(RowLayout layout, List<KeyChanges> keys) implements Serializable {}
