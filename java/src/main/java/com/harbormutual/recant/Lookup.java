package com.harbormutual.recant;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The records whose indexed field has a value, or lies in a range. Each method returns a new one. */
public final class Lookup {
  private static final Pattern MEMBER = Pattern.compile("\"(?:[^\"\\\\]|\\\\.)*+\"|[^.\"]+");
  private static final Map<String, IntPredicate> BOUNDS = Map.of("equals", order -> order == 0, "from", order -> order >= 0, "to", order -> order < 0);

  final ObjectNode fields;
  /** Those that a client's mapper has yet to spell. */
  private final Map<String, Object> bounds;

  private Lookup(ObjectNode fields, Map<String, Object> bounds) {
    this.fields = fields;
    this.bounds = bounds;
  }

  private Lookup bound(String name, Object value) {
    Map<String, Object> more = new HashMap<>(bounds);
    more.put(name, Objects.requireNonNull(value, name));
    return new Lookup(fields, more);
  }

  /** Returns the lookup with its bounds among its fields, as the mapper would save them. */
  Lookup spelled(Mapper mapper) {
    ObjectNode all = fields.deepCopy();
    bounds.forEach((name, value) -> {
      JsonNode bound = mapper.field(value);
      if ((value instanceof Number || value instanceof Boolean) && bound.getNodeType() != Mapper.PLAIN.tree(value).getNodeType()) {
        throw new RecantException(Code.INVALID, "the mapper saves " + value + " as " + bound + ", so either may be meant; give a String or a JsonNode");
      }
      all.set(name, bound);
    });
    return new Lookup(all, Map.of());
  }

  public static Lookup index(String name) {
    return new Lookup(Json.with(Json.object().put("limit", Rows.PAGE), "index", name), Map.of());
  }

  /** Takes a string, a number, a boolean, a NullNode, or what the client's mapper saves as one of those. */
  public Lookup equalTo(Object value) {
    return bound("equals", value);
  }

  /** Sets the lower bound, which is inclusive. */
  public Lookup from(Object value) {
    return bound("from", value);
  }

  /** Sets the upper bound, which is exclusive. */
  public Lookup to(Object value) {
    return bound("to", value);
  }

  /** Reads the past, at a version or an RFC 3339 time. */
  public Lookup asOf(String moment) {
    return new Lookup(Json.with(fields, "as_of", moment), bounds);
  }

  /** Does as {@link Range#at} does. */
  public Lookup at(Snapshot first) {
    return new Lookup(first.pin(fields), bounds);
  }

  public Lookup pageSize(int records) {
    return new Lookup(Json.with(fields, "limit", records), bounds);
  }

  /** Tells whether a node would find a record, given the index's definition. */
  boolean holds(JsonNode index, StoredRecord record) {
    if (!record.exists() || !record.key().startsWith(index.path("prefix").asText())) {
      return false;
    }
    JsonNode value = record.value();
    for (String member : MEMBER.matcher(index.get("field").asText()).results().map(MatchResult::group).toList()) {
      value = value.path(member.startsWith("\"") ? unquoted(member) : member);
    }
    JsonNode found = value.isPojo() ? farNumber(value.toString()) : value;
    return found.isValueNode() && BOUNDS.entrySet().stream().allMatch(test -> {
      JsonNode bound = fields.get(test.getKey());
      return bound == null || bound.getNodeType() == found.getNodeType()
          && test.getValue().test(found.isNumber() ? found.decimalValue().compareTo(bound.decimalValue()) : Json.compare(found.asText(), bound.asText()));
    });
  }

  /** Stands in for a number that no BigDecimal holds. It too is farther from one than any bound may be. */
  private static JsonNode farNumber(String text) {
    return DecimalNode.valueOf(new BigDecimal(text.replaceFirst("[eE]([-+]?).*", "e$1" + 2_000_000_000)));
  }

  private static String unquoted(String member) {
    try {
      return Json.MAPPER.readValue(member, String.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
