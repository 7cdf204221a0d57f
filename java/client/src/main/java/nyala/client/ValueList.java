package nyala.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.jna.Pointer;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/** Converts between Java objects and a NyalaList. See docs/java-client.md for the types. */
final class ValueList {
  private static final int NULL = 0;
  private static final int BOOL = 1;
  private static final int INT8 = 2;
  private static final int INT16 = 3;
  private static final int INT32 = 4;
  private static final int INT64 = 5;
  private static final int FLOAT32 = 6;
  private static final int FLOAT64 = 7;
  private static final int STRING = 8;
  private static final int BINARY = 9;
  private static final int DATE = 10;
  private static final int TIMESTAMP = 11;
  private static final int DECIMAL = 12;
  private static final int INSTANT = 13;
  private static final int UNREPRESENTABLE = 14;

  // A NyalaValue is the type with the scale, the number or address, and the size.
  private static final int WORDS_PER_VALUE = 3;
  private static final int DECIMAL_BYTES = 16;
  private static final int MAX_DECIMAL_DIGITS = 38;
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final int NANOS_PER_MICRO = 1000;
  private static final Instant MIN_INSTANT = Instant.EPOCH.plus(Long.MIN_VALUE, ChronoUnit.MICROS);
  private static final Instant MAX_INSTANT = Instant.EPOCH.plus(Long.MAX_VALUE, ChronoUnit.MICROS);

  private long[] words = new long[16 * WORDS_PER_VALUE];
  private int wordCount;
  private ByteBuffer bytes = ByteBuffer.allocate(256).order(ByteOrder.LITTLE_ENDIAN);

  long getByteCount() {
    return (long) Long.BYTES * wordCount + bytes.position();
  }

  void clear() {
    wordCount = 0;
    bytes.clear();
  }

  /**
   * Adds all of {@code values}, or none if one has an unsupported class. The library rejects a
   * value that no column type holds unchanged, like any other that does not fit its column.
   */
  void addAll(Object[] values) {
    int oldWordCount = wordCount;
    int oldPosition = bytes.position();
    for (Object value : values) {
      try {
        addValue(value);
      } catch (UnsupportedOperationException error) {
        wordCount = oldWordCount;
        bytes.position(oldPosition);
        throw new IllegalArgumentException(describeError(value, error), error);
      } catch (IllegalArgumentException error) {
        addBytes(UNREPRESENTABLE, describeError(value, error).getBytes(UTF_8));
      }
    }
  }

  /** Unlike {@link String#getBytes}, does not replace an unpaired surrogate with '?'. */
  static byte[] encodeText(String text) {
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new IllegalArgumentException("the text has an unpaired surrogate at index " + index);
      }
      index += Character.charCount(codePoint);
    }
    return text.getBytes(UTF_8);
  }

  long copyTo(Arena arena) {
    long address = arena.allocateBytes(getByteCount());
    long bytesAddress = address + (long) Long.BYTES * wordCount;
    new Pointer(bytesAddress).write(0, bytes.array(), 0, bytes.position());
    for (int index = 0; index < wordCount; index += WORDS_PER_VALUE) {
      if (hasBytes(words[index])) {
        words[index + 1] = bytesAddress;
        bytesAddress += words[index + 2];
      }
    }
    new Pointer(address).write(0, words, 0, wordCount);
    return arena.addStruct(address, wordCount / WORDS_PER_VALUE);
  }

  /** Returns a copy of the selected rows, each of which has {@code columnCount} values. */
  ValueList selectRows(int columnCount, LongPredicate isSelected) {
    ValueList selection = new ValueList();
    int offset = 0;
    for (int index = 0; index < wordCount; index += WORDS_PER_VALUE) {
      int byteCount = hasBytes(words[index]) ? (int) words[index + 2] : 0;
      if (isSelected.test(index / WORDS_PER_VALUE / columnCount)) {
        selection.addWords(words[index], words[index + 1], words[index + 2]);
        selection.reserveBytes(byteCount);
        selection.bytes.put(bytes.array(), offset, byteCount);
      }
      offset += byteCount;
    }
    return selection;
  }

  /** Returns a copy without spare capacity. Requires a value. */
  ValueList copyValues() {
    ValueList copy = new ValueList();
    copy.words = Arrays.copyOf(words, wordCount);
    copy.wordCount = wordCount;
    copy.bytes = ByteBuffer.allocate(bytes.position()).put(bytes.array(), 0, bytes.position());
    return copy;
  }

  private static boolean hasBytes(long typeAndScale) {
    int type = (int) typeAndScale;
    return type == STRING || type == BINARY || type == DECIMAL || type == UNREPRESENTABLE;
  }

  /** Reads and frees a list that the library has returned. */
  static List<Object> takeValues(long address) {
    try {
      Pointer list = new Pointer(address);
      int wordCount = Math.toIntExact(WORDS_PER_VALUE * list.getLong(Long.BYTES));
      long[] words = wordCount == 0 ? new long[0] : list.getPointer(0).getLongArray(0, wordCount);
      List<Object> values = new ArrayList<>();
      for (int index = 0; index < wordCount; index += WORDS_PER_VALUE) {
        values.add(decodeValue(words[index], words[index + 1], (int) words[index + 2]));
      }
      return values;
    } finally {
      NativeApi.freeList(address);
    }
  }

  static <T> List<T> takeValues(long address, Class<T> type) {
    return takeValues(address).stream().map(type::cast).toList();
  }

  private void addValue(Object value) {
    if (value == null) {
      addWords(NULL, 0, 0);
    } else if (value instanceof Long
        || value instanceof Integer
        || value instanceof Short
        || value instanceof Byte) {
      addWords(INT64, ((Number) value).longValue(), 0);
    } else if (value instanceof String text) {
      addBytes(STRING, encodeText(text));
    } else if (value instanceof byte[] array) {
      addBytes(BINARY, array);
    } else if (value instanceof Double || value instanceof Float) {
      addWords(FLOAT64, Double.doubleToRawLongBits(((Number) value).doubleValue()), 0);
    } else if (value instanceof Boolean flag) {
      addWords(BOOL, flag ? 1 : 0, 0);
    } else if (value instanceof Instant instant) {
      addWords(INSTANT, toMicros(instant), 0);
    } else if (value instanceof LocalDateTime time) {
      addWords(TIMESTAMP, toMicros(time.toInstant(ZoneOffset.UTC)), 0);
    } else if (value instanceof LocalDate date) {
      addWords(DATE, date.toEpochDay(), 0);
    } else if (value instanceof BigDecimal number) {
      addDecimal(number.stripTrailingZeros());
    } else {
      throw new UnsupportedOperationException("the class is not supported");
    }
  }

  private static String describeError(Object value, RuntimeException cause) {
    return "no column type holds the %s %.100s: %s"
        .formatted(value.getClass().getName(), value, cause.getMessage());
  }

  private void addDecimal(BigDecimal number) {
    int scale = Math.max(number.scale(), 0);
    if (Math.max((long) number.precision() - number.scale(), 0) + scale > MAX_DECIMAL_DIGITS) {
      throw new IllegalArgumentException("a decimal has at most " + MAX_DECIMAL_DIGITS + " digits");
    }
    BigInteger unscaled = number.movePointRight(scale).toBigIntegerExact();
    reserveBytes(DECIMAL_BYTES);
    bytes.putLong(unscaled.longValue()).putLong(unscaled.shiftRight(Long.SIZE).longValue());
    addWords(DECIMAL | ((long) scale << Integer.SIZE), 0, DECIMAL_BYTES);
  }

  private void addBytes(int type, byte[] array) {
    reserveBytes(array.length);
    bytes.put(array);
    addWords(type, 0, array.length);
  }

  private void reserveBytes(int byteCount) {
    if (bytes.remaining() < byteCount) {
      int capacity = Math.toIntExact(2L * bytes.position() + byteCount);
      bytes = ByteBuffer.allocate(capacity).order(bytes.order()).put(bytes.flip());
    }
  }

  private void addWords(long typeAndScale, long number, long size) {
    if (wordCount == words.length) {
      words = Arrays.copyOf(words, 2 * wordCount);
    }
    words[wordCount++] = typeAndScale;
    words[wordCount++] = number;
    words[wordCount++] = size;
  }

  private static long toMicros(Instant instant) {
    if (instant.getNano() % NANOS_PER_MICRO != 0) {
      throw new IllegalArgumentException(
          "it is not a whole number of microseconds; use truncatedTo(ChronoUnit.MICROS)");
    }
    if (instant.isBefore(MIN_INSTANT) || instant.isAfter(MAX_INSTANT)) {
      throw new IllegalArgumentException("it is outside " + MIN_INSTANT + " to " + MAX_INSTANT);
    }
    // Near MIN_INSTANT the product wraps around, and the sum wraps back.
    return instant.getEpochSecond() * MICROS_PER_SECOND + instant.getNano() / NANOS_PER_MICRO;
  }

  private static Object decodeValue(long typeAndScale, long number, int size) {
    return switch ((int) typeAndScale) {
      case NULL -> null;
      case BOOL -> number != 0;
      case INT8 -> (byte) number;
      case INT16 -> (short) number;
      case INT32 -> (int) number;
      case INT64 -> number;
      case FLOAT32 -> (float) Double.longBitsToDouble(number);
      case FLOAT64 -> Double.longBitsToDouble(number);
      case STRING -> new String(new Pointer(number).getByteArray(0, size), UTF_8);
      case BINARY -> new Pointer(number).getByteArray(0, size);
      case DATE -> LocalDate.ofEpochDay(number);
      case TIMESTAMP -> LocalDate.EPOCH.atStartOfDay().plus(number, ChronoUnit.MICROS);
      case INSTANT -> Instant.EPOCH.plus(number, ChronoUnit.MICROS);
      case DECIMAL -> {
        long[] halves = new Pointer(number).getLongArray(0, 2);
        byte[] bigEndian =
            ByteBuffer.allocate(DECIMAL_BYTES).putLong(halves[1]).putLong(halves[0]).array();
        yield new BigDecimal(new BigInteger(bigEndian), (int) (typeAndScale >> Integer.SIZE));
      }
      default -> throw new IllegalStateException("unknown NyalaType " + (int) typeAndScale);
    };
  }
}
