package nyala.client;

import java.util.List;

/**
 * The result of a successful write.
 *
 * @param timestamp a scan at it includes the rows
 * @param ignoredRows the indexes of the rows that the version column has ignored
 */
public record WriteResult(long timestamp, List<Long> ignoredRows) {}
