package com.harbormutual.recant;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.ser.ContainerSerializer;
import com.fasterxml.jackson.databind.util.RawValue;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;

/**
 * Converts an application's classes with its own mapper. That mapper is never shown a tree, a map or a list outside those classes,
 * since its settings could drop a patch's nulls or respell what was read.
 */
final class Mapper {
  static final Mapper PLAIN = new Mapper(Json.MAPPER);

  private final ObjectMapper own;
  private final ObjectWriter whole;
  private final ObjectWriter member;

  Mapper(ObjectMapper given) {
    own = given == Json.MAPPER ? given : Json.exact(given.copy());
    whole = own.writer().without(JsonWriteFeature.WRITE_NAN_AS_STRINGS);
    member = whole.withoutRootName();
  }

  <T> T as(JsonNode value, Class<T> type) throws IOException {
    return own.treeToValue(value, type);
  }

  /** Returns a record's whole value. A mapper that adds a root's name or types needs them there to read it back, so it writes all but a tree. */
  JsonNode value(Object value) {
    SerializationConfig config = own.getSerializationConfig();
    boolean wraps = config.useRootWrapping() || config.getDefaultTyper(own.constructType(Object.class)) != null;
    return convert(value, whole, wraps && !(value instanceof JsonNode));
  }

  /** Returns a patch, or a part of a request. Like a value, it shares nothing with what it is made from. */
  JsonNode tree(Object value) {
    return convert(value, whole, false);
  }

  /** Returns what a value is saved as inside a record. */
  JsonNode field(Object value) {
    return convert(value, member, false);
  }

  private JsonNode convert(Object value, ObjectWriter writer, boolean atOnce) {
    try {
      return atOnce || own == Json.MAPPER ? written(value, writer) : walk(value, writer);
    } catch (IOException e) {
      throw new RecantException(Code.INVALID, "the value is not JSON: " + e.getMessage(), e);
    }
  }

  private JsonNode walk(Object value, ObjectWriter writer) throws IOException {
    if (value == null) {
      return NullNode.instance;
    } else if (value instanceof POJONode node && !(node.getPojo() instanceof RawValue)) {
      return walk(node.getPojo(), member);
    } else if (value instanceof ObjectNode node) {
      return object(node.fields(), true);
    } else if (value instanceof ArrayNode node) {
      return array(node);
    } else if (value instanceof DecimalNode node && own.isEnabled(JsonGenerator.Feature.WRITE_BIGDECIMAL_AS_PLAIN)) {
      return written(node, PLAIN.whole.with(JsonGenerator.Feature.WRITE_BIGDECIMAL_AS_PLAIN));
    } else if (value instanceof JsonNode) {
      return written(value, PLAIN.whole);
    } else if (value instanceof Map<?, ?> map && isContainer(map)) {
      JsonIgnoreProperties.Value ignorals = own.getSerializationConfig().getDefaultPropertyIgnorals(Map.class);
      return object(map.entrySet().iterator(), false).remove(ignorals == null ? Set.of() : ignorals.findIgnoredForSerialization());
    } else if (value instanceof Collection<?> items && isContainer(items)) {
      return array(items);
    } else if (value instanceof Object[] items && isContainer(items)) {
      return array(Arrays.asList(items));
    }
    return written(value, writer);
  }

  /** A map or a list that the application writes in a way of its own is one of its classes. */
  private boolean isContainer(Object value) throws IOException {
    SerializationConfig config = own.getSerializationConfig();
    Object serializer = own.getSerializerProviderInstance().findValueSerializer(value.getClass());
    return serializer instanceof ContainerSerializer && serializer.getClass().getName().startsWith("com.fasterxml.jackson.databind.")
        && config.introspectClassAnnotations(value.getClass()).getClassAnnotations().size() == 0;
  }

  private ObjectNode object(Iterator<? extends Map.Entry<?, ?>> members, boolean ofTree) throws IOException {
    ObjectNode object = Json.object();
    while (members.hasNext()) {
      Map.Entry<?, ?> entry = members.next();
      object.set(ofTree ? (String) entry.getKey() : name(entry.getKey()), walk(entry.getValue(), member));
    }
    return object;
  }

  private ArrayNode array(Iterable<?> items) throws IOException {
    ArrayNode array = Json.NODES.arrayNode();
    for (Object item : items) {
      array.add(walk(item, member));
    }
    return array;
  }

  private String name(Object key) throws IOException {
    SerializerProvider provider = own.getSerializerProviderInstance();
    var tokens = new TokenBuffer(own, false);
    tokens.writeStartObject();
    (key == null ? provider.getDefaultNullKeySerializer() : provider.findKeySerializer(key.getClass(), null)).serialize(key, tokens, provider);
    JsonParser parser = tokens.asParser();
    parser.nextToken();
    return parser.nextFieldName();
  }

  private static JsonNode written(Object value, ObjectWriter writer) throws IOException {
    return JsonReader.read(writer.writeValueAsString(value));
  }
}
