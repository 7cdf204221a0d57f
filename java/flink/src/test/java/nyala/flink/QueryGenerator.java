package nyala.flink;

import java.util.List;
import java.util.Random;

/**
 * Generates queries with a unique {@code id} and an {@code amount}, whose final result does not
 * depend on timing. They read the inserts {@code events} and the changelogs {@code items} and
 * {@code upserts}, each with the columns id, a and b.
 */
final class QueryGenerator {
  private static final String DEDUPLICATION =
      "SELECT a AS id, b AS amount FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY a ORDER BY"
          + " arrival %s) AS row_index FROM events) WHERE row_index = 1";
  private static final List<String> SOURCES =
      List.of(
          "SELECT id, b AS amount FROM events",
          "SELECT id, b AS amount FROM items",
          "SELECT id, b AS amount FROM upserts",
          "SELECT a AS id, COUNT(*) AS amount FROM events GROUP BY a",
          "SELECT a AS id, SUM(b) AS amount FROM events GROUP BY a",
          DEDUPLICATION.formatted("ASC"),
          DEDUPLICATION.formatted("DESC"));
  private static final String JOIN = "SELECT l.id, l.amount + r.amount AS amount FROM (%s) l ";
  private static final String SUBQUERY =
      " (SELECT 1 FROM (%s) r WHERE l.id = r.id AND l.amount < r.amount)";
  private static final List<String> OPERATORS =
      List.of(
          "SELECT id, amount FROM (%s) WHERE MOD(amount, 3) <> 0",
          "SELECT MOD(id, 5) AS id, SUM(amount) AS amount FROM (%s) GROUP BY MOD(id, 5)",
          "SELECT COALESCE(MOD(amount, 7), 7) AS id, COUNT(*) AS amount FROM (%s)"
              + " GROUP BY COALESCE(MOD(amount, 7), 7)",
          "SELECT id, amount FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY MOD(id, 2) ORDER BY"
              + " amount DESC, id) AS row_index FROM (%s)) WHERE row_index <= 2",
          JOIN + "JOIN (%s) r ON l.id = r.id AND MOD(l.amount + r.amount, 2) = 0",
          JOIN + "JOIN (%s) r ON MOD(l.amount, 5) = r.id",
          JOIN + "LEFT JOIN (%s) r ON l.id = r.id",
          "SELECT * FROM (%s) l WHERE EXISTS" + SUBQUERY,
          "SELECT * FROM (%s) l WHERE NOT EXISTS" + SUBQUERY,
          "SELECT 2 * id AS id, amount FROM (%s) UNION ALL SELECT 2 * id + 1, amount FROM (%s)");

  private QueryGenerator() {}

  /** Each level of {@code depth} at most doubles the IDs. */
  static String generateQuery(Random random, int depth) {
    if (depth == 0) {
      return SOURCES.get(random.nextInt(SOURCES.size()));
    }
    return OPERATORS
        .get(random.nextInt(OPERATORS.size()))
        .formatted(generateQuery(random, depth - 1), generateQuery(random, random.nextInt(depth)));
  }
}
