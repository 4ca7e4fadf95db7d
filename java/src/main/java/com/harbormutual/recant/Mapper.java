package com.harbormutual.recant;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ArrayNode;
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

/**
 * Converts an application's classes with its own mapper. That mapper is never shown a tree, or a map or a list outside those classes,
 * since its settings could drop a patch's nulls or respell what was read.
 */
final class Mapper {
  static final Mapper PLAIN = new Mapper(Json.MAPPER);

  private final ObjectMapper own;
  private final ObjectWriter whole;
  private final ObjectWriter member;

  Mapper(ObjectMapper given) {
    own = given == Json.MAPPER ? given : Json.exact(given.copy()).registerModule(new SimpleModule().addSerializer(JsonNode.class, new Trees()));
    whole = own.writer().without(JsonWriteFeature.WRITE_NAN_AS_STRINGS);
    member = whole.withoutRootName();
  }

  <T> T as(JsonNode value, Class<T> type) throws IOException {
    return own.treeToValue(value, type);
  }

  /** Returns a tree that shares nothing with the value. */
  JsonNode tree(Object value) {
    try {
      return own == Json.MAPPER ? written(value, whole) : tree(value, whole);
    } catch (IOException e) {
      throw new RecantException(Code.INVALID, "the value is not JSON: " + e.getMessage(), e);
    }
  }

  private JsonNode tree(Object value, ObjectWriter writer) throws IOException {
    if (value == null) {
      return NullNode.instance;
    } else if (value instanceof POJONode node && !(node.getPojo() instanceof RawValue)) {
      return tree(node.getPojo(), member);
    } else if (value instanceof ObjectNode node) {
      return object(node.fields());
    } else if (value instanceof ArrayNode node) {
      return array(node);
    } else if (value instanceof JsonNode) {
      return written(value, PLAIN.whole);
    } else if (value instanceof Map<?, ?> map && isContainer(map)) {
      return object(map.entrySet().iterator());
    } else if (value instanceof Collection<?> items && isContainer(items)) {
      return array(items);
    } else if (value instanceof Object[] items && isContainer(items)) {
      return array(Arrays.asList(items));
    }
    return written(value, writer);
  }

  /** A map or a list that the application writes in a way of its own is one of its classes. */
  private boolean isContainer(Object value) throws IOException {
    return own.getSerializerProviderInstance().findValueSerializer(value.getClass()) instanceof ContainerSerializer;
  }

  private ObjectNode object(Iterator<? extends Map.Entry<?, ?>> members) throws IOException {
    ObjectNode object = Json.object();
    while (members.hasNext()) {
      Map.Entry<?, ?> entry = members.next();
      String name = entry.getKey() instanceof String text ? text : name(entry.getKey());
      object.set(name, tree(entry.getValue(), member));
    }
    return object;
  }

  private ArrayNode array(Iterable<?> items) throws IOException {
    ArrayNode array = Json.NODES.arrayNode();
    for (Object item : items) {
      array.add(tree(item, member));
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

  /** Writes a tree that is inside one of the application's classes. */
  private final class Trees extends JsonSerializer<JsonNode> {
    @Override
    public void serialize(JsonNode node, JsonGenerator out, SerializerProvider provider) throws IOException {
      out.writeRawValue(Json.MAPPER.writeValueAsString(tree(node, member)));
    }
  }
}
