package com.harbormutual.recant;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.StreamSupport;

/** JSON with exact numbers. */
final class Json {
  static final JsonNodeFactory NODES = new JsonNodeFactory(true); // the shared one strips a decimal's zeros
  private static final Pattern HALF_PAIR = Pattern.compile("\\p{Cs}");
  /** It writes NaN bare, so that it is refused and not saved as a string. */
  static final ObjectMapper MAPPER = exact(JsonMapper.builder().disable(JsonWriteFeature.WRITE_NAN_AS_STRINGS).build());

  private Json() {}

  /** Changes a mapper so that it neither cuts 1.5 to 1 for an int, nor spells 100.00 as 1E+2. */
  static ObjectMapper exact(ObjectMapper mapper) {
    return mapper.enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .setNodeFactory(NODES);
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
    return object().<ObjectNode>setAll(fields).set(name, Mapper.PLAIN.tree(Objects.requireNonNull(value, name)));
  }

  static <T> List<T> list(JsonNode array, Function<JsonNode, T> convert) {
    return StreamSupport.stream(array.spliterator(), false).map(convert).toList();
  }

  /** Jackson's own bytes would spend 12 on an emoji, so a large record could not be saved back. Half of a pair is for a node to refuse. */
  static byte[] bytes(JsonNode tree) {
    try {
      String text = MAPPER.writeValueAsString(tree);
      if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
        text = HALF_PAIR.matcher(text).replaceAll(half -> "\\\\u" + Integer.toHexString(half.group().charAt(0)));
      }
      return text.getBytes(StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static JsonNode parse(byte[] text) throws IOException {
    return JsonReader.read(new String(text, StandardCharsets.UTF_8));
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
