package com.harbormutual.recant;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class JsonReaderTest {
  private static final String SAMPLE = """
      { "a\\u00e9" : [1, -0, 2147483647, 2147483648, -2147483648, -2147483649, 922337203685477580, 9223372036854775808, 1.50, -1e-3, 2E+2],
        "": {"t": true, "f": false, "n": null, "e": [], "o": {}}, "s": "\\"\\\\\\/\\b\\f\\n\\r\\t\\ud83d\\ude00 é😀 end" }""";

  @Test
  void itReadsAsJacksonDoes() throws IOException {
    assertEquals(Json.MAPPER.readTree(SAMPLE), JsonReader.read(SAMPLE));
  }

  @Test
  void whatIsCutShortOrMalformedIsRefused() {
    for (int end = 1; end < SAMPLE.length(); end++) {
      String cut = SAMPLE.substring(0, end);
      assertThrows(IOException.class, () -> JsonReader.read(cut), cut);
    }
    for (String bad : List.of("NaN", "01", "1.", "[1,]", "[,1]", "[1 2]", "{\"a\":1,}", "{,}", "{} x",
        "\"\\x\"", "\"\\u12g4\"", "<html>", "[".repeat(100_000))) {
      assertThrows(IOException.class, () -> JsonReader.read(bad));
    }
  }
}
