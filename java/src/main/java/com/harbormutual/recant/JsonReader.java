package com.harbormutual.recant;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads any JSON that a node stores. Jackson's parser fails on long numbers and names, on far exponents and on many names that are
 * alike, by limits that not every build lets us lift. One such record would stop every scan and feed.
 */
final class JsonReader {
  private static final Pattern NUMBER = Pattern.compile("-?(?:0|[1-9][0-9]*+)((?:\\.[0-9]++)?(?:[eE][-+]?[0-9]++)?)");
  private static final JsonNodeFactory NODES = Json.NODES;
  /** Far beyond what a node allows, and well within a stack. */
  private static final int DEEPEST = 500;
  private static final int LONG_DIGITS = 18;

  private final String text;
  private final Matcher number;
  private int at;

  private JsonReader(String text) {
    this.text = text;
    number = NUMBER.matcher(text);
  }

  /** Returns the missing node for no text. */
  static JsonNode read(String text) throws IOException {
    var reader = new JsonReader(text);
    JsonNode tree = text.isEmpty() ? NODES.missingNode() : reader.value(0);
    reader.skipSpace();
    reader.require(reader.at == text.length());
    return tree;
  }

  private JsonNode value(int depth) throws IOException {
    require(depth <= DEEPEST);
    if (take("\"")) {
      return NODES.textNode(restOfString());
    } else if (take("{")) {
      ObjectNode object = NODES.objectNode();
      for (boolean first = true; !take("}"); first = false) {
        require((first || take(",")) && take("\""));
        String name = restOfString();
        require(take(":"));
        object.set(name, value(depth + 1));
      }
      return object;
    } else if (take("[")) {
      ArrayNode array = NODES.arrayNode();
      while (!take("]")) {
        require(array.isEmpty() || take(","));
        array.add(value(depth + 1));
      }
      return array;
    }
    return take("null") ? NODES.nullNode() : take("true") ? NODES.booleanNode(true) : take("false") ? NODES.booleanNode(false) : number();
  }

  private JsonNode number() throws IOException {
    require(number.region(at, text.length()).lookingAt());
    at = number.end();
    String digits = number.group();
    if (number.start(1) < at) {
      try {
        return NODES.numberNode(new BigDecimal(digits));
      } catch (NumberFormatException e) { // no BigDecimal holds its exponent
        return NODES.rawValueNode(new RawValue(digits));
      }
    }
    BigInteger whole = digits.length() <= LONG_DIGITS ? BigInteger.valueOf(Long.parseLong(digits)) : new BigInteger(digits);
    if (whole.bitLength() < Integer.SIZE) {
      return NODES.numberNode(whole.intValue());
    }
    return whole.bitLength() < Long.SIZE ? NODES.numberNode(whole.longValue()) : NODES.numberNode(whole);
  }

  private String restOfString() throws IOException {
    StringBuilder unescaped = null;
    for (int from = at;;) {
      char c = next();
      if (c == '"') {
        return unescaped == null ? text.substring(from, at - 1) : unescaped.append(text, from, at - 1).toString();
      } else if (c == '\\') {
        unescaped = (unescaped == null ? new StringBuilder() : unescaped).append(text, from, at - 1).append(escaped());
        from = at;
      }
    }
  }

  private char escaped() throws IOException {
    char c = next();
    if (c != 'u') {
      int known = "\"\\/bfnrt".indexOf(c);
      require(known >= 0);
      return "\"\\/\b\f\n\r\t".charAt(known);
    }
    for (int digit = 0; digit < 4; digit++) {
      require(HexFormat.isHexDigit(next()));
    }
    return (char) HexFormat.fromHexDigits(text, at - 4, at);
  }

  private char next() throws IOException {
    require(at < text.length());
    return text.charAt(at++);
  }

  private boolean take(String token) {
    skipSpace();
    boolean there = text.startsWith(token, at);
    at += there ? token.length() : 0;
    return there;
  }

  private void skipSpace() {
    while (at < text.length() && text.charAt(at) <= ' ') {
      at++;
    }
  }

  private void require(boolean holds) throws IOException {
    if (!holds) {
      throw new IOException("malformed JSON at character " + at + ", or a number that is not finite");
    }
  }
}
