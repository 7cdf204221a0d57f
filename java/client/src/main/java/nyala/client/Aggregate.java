package nyala.client;

import java.io.Serializable;

/** A result column called {@code name}. With a null {@code column}, COUNT counts the rows. */
public record Aggregate(String name, Kind kind, String column) implements Serializable {
  /** Each ignores nulls. The SUM of integers or decimals is a decimal of 38 digits. */
  public enum Kind {
    COUNT(1),
    SUM(2),
    MIN(3),
    MAX(4),
    AVERAGE(5);

    private final int nativeCode;

    Kind(int nativeCode) {
      this.nativeCode = nativeCode;
    }
  }

  long copyTo(Arena arena) {
    return arena.addStruct(arena.addText(name), kind.nativeCode, arena.addText(column));
  }
}
