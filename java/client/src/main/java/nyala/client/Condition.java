package nyala.client;

import java.io.Serializable;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A filter that the servers evaluate, in SQL's three-valued logic. Immutable.
 *
 * <p>Floating-point values compare by IEEE 754, so NaN satisfies only {@link #notEqual}.
 */
public final class Condition implements Serializable {
  private static final long serialVersionUID = 1;

  private enum Kind {
    EQUAL(1),
    NOT_EQUAL(2),
    LESS(3),
    LESS_OR_EQUAL(4),
    GREATER(5),
    GREATER_OR_EQUAL(6),
    IN(7),
    IS_NULL(8),
    IS_NOT_NULL(9),
    AND(32),
    OR(33),
    NOT(34),
    LIKE(38);

    final int nativeCode;

    Kind(int nativeCode) {
      this.nativeCode = nativeCode;
    }
  }

  private final Kind kind;
  private final String column;
  private final Object[] values;
  private final Condition[] operands;

  private Condition(Kind kind, String column, Object... values) {
    this.kind = kind;
    this.column = column;
    this.values = values;
    operands = new Condition[0];
  }

  private Condition(Kind kind, Stream<Condition> operands) {
    this.kind = kind;
    column = null;
    values = new Object[0];
    this.operands = operands.toArray(Condition[]::new);
  }

  public static Condition equal(String column, Object value) {
    return new Condition(Kind.EQUAL, column, value);
  }

  public static Condition notEqual(String column, Object value) {
    return new Condition(Kind.NOT_EQUAL, column, value);
  }

  public static Condition less(String column, Object value) {
    return createBound(Kind.LESS, Kind.LESS_OR_EQUAL, column, value);
  }

  public static Condition lessOrEqual(String column, Object value) {
    return createBound(Kind.LESS_OR_EQUAL, Kind.LESS_OR_EQUAL, column, value);
  }

  public static Condition greater(String column, Object value) {
    return createBound(Kind.GREATER, Kind.GREATER, column, value);
  }

  public static Condition greaterOrEqual(String column, Object value) {
    return createBound(Kind.GREATER_OR_EQUAL, Kind.GREATER, column, value);
  }

  public static Condition in(String column, Collection<?> values) {
    return new Condition(Kind.IN, column, values.toArray());
  }

  public static Condition isNull(String column) {
    return new Condition(Kind.IS_NULL, column);
  }

  public static Condition isNotNull(String column) {
    return new Condition(Kind.IS_NOT_NULL, column);
  }

  /** In {@code pattern}, % matches any characters, _ matches one, and a backslash escapes. */
  public static Condition like(String column, String pattern) {
    return new Condition(Kind.LIKE, column, pattern);
  }

  public Condition and(Condition other) {
    return combineWith(Kind.AND, other);
  }

  public Condition or(Condition other) {
    return combineWith(Kind.OR, other);
  }

  public Condition negate() {
    return new Condition(Kind.NOT, Stream.of(this));
  }

  long copyTo(Arena arena) {
    return arena.addStruct(
        kind.nativeCode,
        arena.addText(column),
        arena.addValues(Arrays.asList(values)),
        arena.addPointers(List.of(operands), operand -> operand.copyTo(arena)));
  }

  /** For a time between two microseconds, {@code floorKind} of the earlier one is equivalent. */
  private static Condition createBound(Kind kind, Kind floorKind, String column, Object value) {
    Object floor = value;
    if (value instanceof Instant instant) {
      floor = instant.truncatedTo(ChronoUnit.MICROS);
    } else if (value instanceof LocalDateTime time) {
      floor = time.truncatedTo(ChronoUnit.MICROS);
    }
    return new Condition(Objects.equals(floor, value) ? kind : floorKind, column, floor);
  }

  /** A chain of one operator stays flat, because the depth of a condition is limited. */
  private Condition combineWith(Kind operator, Condition other) {
    return new Condition(
        operator,
        Stream.of(this, other)
            .flatMap(each -> each.kind == operator ? Stream.of(each.operands) : Stream.of(each)));
  }
}
