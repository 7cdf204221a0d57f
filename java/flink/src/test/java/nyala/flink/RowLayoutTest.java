package nyala.flink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A DataStream may give one value of a column in several classes. */
class RowLayoutTest {
  private static final RowLayout LAYOUT =
      new RowLayout(0, 0, List.of(0L, 1L), List.of("id", "revision"), List.of(0), 1, null);

  private static List<Object> extractKey(Object id) {
    return LAYOUT.extractKey(new Object[] {id, 0L});
  }

  @Test
  void equalValuesAreOneKey() {
    assertThat(extractKey(new BigDecimal("50.00"))).isEqualTo(extractKey(50L));
    assertThat(extractKey(50.0)).isEqualTo(extractKey(50L));
    assertThat(extractKey(new BigDecimal("50.5"))).isNotEqualTo(extractKey(50L));
    assertThat(extractKey("東京")).isEqualTo(extractKey("東京".getBytes(UTF_8)));
  }

  @Test
  void versionsAreComparedByValue() {
    Object[] lowerRow = {1L, 5L};
    Object[] higherRow = {1L, new BigDecimal("5.5")};
    assertThat(LAYOUT.hasLowerVersion(lowerRow, higherRow)).isTrue();
    assertThat(LAYOUT.hasLowerVersion(higherRow, lowerRow)).isFalse();
  }
}
