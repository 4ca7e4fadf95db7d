package com.harbormutual.recant;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.StreamSupport;

/** JSON with exact numbers. */
final class Json {
  /** It writes NaN bare, so that it is refused and not saved as a string. */
  static final ObjectMapper MAPPER = exact(JsonMapper.builder().disable(JsonWriteFeature.WRITE_NAN_AS_STRINGS).build());
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private Json() {}

  /** Changes a mapper so that it neither cuts 1.5 to 1 for an int, nor spells 100.00 as 1E+2. */
  static ObjectMapper exact(ObjectMapper mapper) {
    return mapper.enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .setNodeFactory(new JsonNodeFactory(true));
  }

  static ObjectNode object() {
    return NODES.objectNode();
  }

  static ArrayNode texts(Collection<String> texts) {
    ArrayNode array = NODES.arrayNode();
    texts.forEach(text -> array.add(Objects.requireNonNull(text, "a list holds null")));
    return array;
  }

  /** Returns a copy with one more field. A null is refused, as leaving a field out could widen a request. */
  static ObjectNode with(ObjectNode fields, String name, Object value) {
    return object().<ObjectNode>setAll(fields).set(name, tree(MAPPER, Objects.requireNonNull(value, name)));
  }

  static <T> List<T> list(JsonNode array, Function<JsonNode, T> convert) {
    return StreamSupport.stream(array.spliterator(), false).map(convert).toList();
  }

  /** Returns a tree that shares nothing with the value. */
  static JsonNode tree(ObjectMapper mapper, Object value) {
    try {
      return parse(mapper.writer().without(JsonWriteFeature.WRITE_NAN_AS_STRINGS).writeValueAsBytes(value));
    } catch (IOException e) {
      throw new RecantException(Code.INVALID, "the value is not JSON: " + e.getMessage(), e);
    }
  }

  static byte[] bytes(JsonNode tree) {
    try {
      return MAPPER.writeValueAsBytes(tree);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Jackson's own readTree fails on an exponent that no BigDecimal holds, so one such record would stop every scan. */
  static JsonNode parse(byte[] text) throws IOException {
    try (JsonParser parser = MAPPER.createParser(text)) {
      return parser.nextToken() == null ? NODES.missingNode() : node(parser);
    }
  }

  private static JsonNode node(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        ObjectNode object = object();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
          parser.nextToken();
          object.set(name, node(parser));
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array = NODES.arrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          array.add(node(parser));
        }
        yield array;
      }
      case VALUE_STRING -> NODES.textNode(parser.getText());
      case VALUE_NUMBER_INT -> switch (parser.getNumberType()) {
        case INT -> NODES.numberNode(parser.getIntValue());
        case LONG -> NODES.numberNode(parser.getLongValue());
        default -> NODES.numberNode(parser.getBigIntegerValue());
      };
      case VALUE_NUMBER_FLOAT -> decimal(parser.getText());
      case VALUE_NULL -> NODES.nullNode();
      default -> NODES.booleanNode(parser.getBooleanValue());
    };
  }

  private static JsonNode decimal(String text) {
    try {
      return DecimalNode.valueOf(new BigDecimal(text));
    } catch (NumberFormatException e) {
      return NODES.rawValueNode(new RawValue(text));
    }
  }

  /** Returns what an RFC 7396 merge patch makes of a value, which may be null. */
  static JsonNode merged(JsonNode value, JsonNode patch) {
    if (!patch.isObject()) {
      return patch;
    }
    ObjectNode merged = value instanceof ObjectNode old ? object().setAll(old) : object();
    patch.fields().forEachRemaining(field -> {
      if (field.getValue().isNull()) {
        merged.remove(field.getKey());
      } else {
        merged.set(field.getKey(), merged(merged.get(field.getKey()), field.getValue()));
      }
    });
    return merged;
  }

  /** Orders text as nodes do. String.compareTo goes by UTF-16, which puts an emoji before U+FFFD. */
  static int compare(String a, String b) {
    return Arrays.compare(a.codePoints().toArray(), b.codePoints().toArray());
  }
}
